package io.anabranch.backup.archive;

import io.anabranch.base.Bytes;
import io.anabranch.net.files.FileManifest;
import java.util.List;

/**
 * The files of one shard's base.
 *
 * @param tables what the shard needs to read them, in its own encoding
 */
public record BaseFiles(Bytes tables, List<File> files) {
  /** One file, in pieces that are small enough to hold in memory. */
  public record File(FileManifest.Entry entry, List<Blob> pieces) {}

  public List<Blob> pieces() {
    return files.stream().flatMap(file -> file.pieces().stream()).toList();
  }
}
