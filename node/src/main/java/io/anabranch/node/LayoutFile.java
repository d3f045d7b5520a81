package io.anabranch.node;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.net.layout.ClusterLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The layout in a node's folder. Its checksum tells under which authority it was saved. */
final class LayoutFile {
  /** The checksum also covers the cluster's authority. */
  private record Saved(ClusterLayout layout, int checksum) {}

  private final Path file;
  private final Bytes authority;
  private final Optional<Bytes> formerAuthority;

  LayoutFile(DataFolder folder, Bytes authority) {
    file = folder.resolve("layout");
    this.authority = authority;
    formerAuthority = folder.savedAuthority().filter(saved -> !saved.equals(authority));
  }

  boolean exists() {
    return !Files.notExists(file);
  }

  Optional<ClusterLayout> read() {
    return read(authority);
  }

  /** Returns a layout from before a change of the authority, or else from another cluster. */
  Optional<ClusterLayout> readInherited() {
    return formerAuthority.flatMap(this::read);
  }

  private Optional<ClusterLayout> read(Bytes savedUnder) {
    return DataFolder.read(Saved.class, file)
        .filter(saved -> saved.checksum == checksum(saved.layout, savedUnder))
        .map(Saved::layout);
  }

  void write(ClusterLayout layout) {
    try {
      DurableFiles.write(
          file, Wire.encode(Saved.class, new Saved(layout, checksum(layout, authority))).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int checksum(ClusterLayout layout, Bytes authority) {
    return Hashing.crc32c()
        .newHasher()
        .putBytes(authority.array())
        .putBytes(Wire.encode(ClusterLayout.class, layout).array())
        .hash()
        .asInt();
  }
}
