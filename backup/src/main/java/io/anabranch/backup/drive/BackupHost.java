package io.anabranch.backup.drive;

import io.anabranch.base.Bytes;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** What a backup needs of the catalog. Any thread may call it. */
public interface BackupHost {
  /**
   * The catalog's part of a moment.
   *
   * @param encoded is called only if the moment is saved
   */
  record Records(long lastNumber, Supplier<Bytes> encoded) {}

  /** Returns false once the backup is stopped, or another replica drives it. */
  boolean isWanted();

  /** Returns for how long moments are kept. */
  Duration keep();

  /** Returns a number above all that any leader has given, which no other history gives. */
  long nextNumber();

  /** Returns whether a leader of this very history gave that number. */
  boolean gave(long number);

  /** Makes every later number higher than this one. */
  void skipNumbersThrough(long used);

  /**
   * Returns the records as they are now, unless production's schema has another version in them.
   */
  Optional<Records> records(long schemaVersion);

  void reportGap(String reason);
}
