package io.anabranch.backup.archive;

import java.util.UUID;

/** What makes a location a backup. A later format may add fields only at the end. */
public record Label(int format, UUID owner, int shards) {
  public static final int FORMAT = 1;
}
