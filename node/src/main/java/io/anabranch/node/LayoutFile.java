package io.anabranch.node;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.net.layout.ClusterLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;

/** The layout in a node's folder. One that is damaged, or of another cluster, counts as none. */
final class LayoutFile {
  /** The checksum also covers the cluster's authority. */
  private record Saved(ClusterLayout layout, int checksum) {}

  private final Path file;
  private final Bytes authority;

  LayoutFile(DataFolder folder, Bytes authority) {
    file = folder.resolve("layout");
    this.authority = authority;
  }

  Optional<ClusterLayout> read() {
    return DataFolder.read(Saved.class, file)
        .filter(saved -> saved.checksum == checksum(saved.layout))
        .map(Saved::layout);
  }

  void write(ClusterLayout layout) {
    try {
      DurableFiles.write(
          file, Wire.encode(Saved.class, new Saved(layout, checksum(layout))).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int checksum(ClusterLayout layout) {
    return Hashing.crc32c()
        .newHasher()
        .putBytes(authority.array())
        .putBytes(Wire.encode(ClusterLayout.class, layout).array())
        .hash()
        .asInt();
  }
}
