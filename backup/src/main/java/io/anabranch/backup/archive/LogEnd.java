package io.anabranch.backup.archive;

import com.google.common.collect.Streams;
import io.anabranch.protocol.Moment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a shard's log has been saved.
 *
 * @param checksum of the entry there; null accepts any
 */
public record LogEnd(long position, @Nullable Long checksum) {
  /** Returns where each shard's log ended when a moment was sealed. */
  public static List<LogEnd> allOf(Moment moment) {
    return Streams.zip(moment.positions().stream(), moment.checksums().stream(), LogEnd::new)
        .toList();
  }

  /** Returns whether another end has a different entry at the same position. */
  public boolean contradicts(LogEnd other) {
    return position == other.position && checksum != null && !checksum.equals(other.checksum);
  }
}
