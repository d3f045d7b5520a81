package io.anabranch.branching.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.anabranch.base.Wire;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.Origin;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogEntryTest {
  private static final LogEvent EVENT = new LogEvent.Marker(7);

  /** Replicas that replay a release's Raft log must get the checksums that their peers have. */
  @Test
  void anEntryWithoutAnOriginHasTheReleasedBytesAndIsFollowedByOneWith() {
    byte[] event = Wire.encode(LogEvent.class, EVENT).array();
    ByteBuffer released = ByteBuffer.allocate(34 + event.length);
    released.put((byte) 1).put((byte) 0).putLong(1).putLong(0).putLong(99).put(event);
    released.putLong(
        Hashing.farmHashFingerprint64()
            .hashBytes(released.array(), 0, released.position())
            .asLong());
    var origin =
        new Origin(
            Long.MAX_VALUE,
            new TransactionId(
                new TransactionId.Slot(Long.MIN_VALUE, Integer.MAX_VALUE), Long.MAX_VALUE));

    LogEntry old = LogEntry.after(LogTail.START, 99, null, EVENT);
    LogEntry next = LogEntry.after(old.tail(), 100, origin, EVENT);
    List<LogEntry> read = LogRun.of(List.of(old, next)).entries();

    assertThat(old.bytes().array()).isEqualTo(released.array());
    assertThat(read).allMatch(LogEntry::intact).extracting(LogEntry::event).containsOnly(EVENT);
    assertThat(read).extracting(LogEntry::origin).containsExactly(new Origin(0, null), origin);
    assertThat(read.getLast().follows(old.tail())).isTrue();
  }
}
