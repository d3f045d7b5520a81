package io.anabranch.catalog.state;

import com.google.common.hash.Hashing;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** The catalog's state at one log index, as a file: a format number, a checksum, and the state. */
record StateFile(long index, CatalogState state) {
  static final StateFile EMPTY = new StateFile(0, CatalogState.EMPTY);
  private static final String NAME = "catalog.state";
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  static StateFile read(Path folder) {
    Path path = folder.resolve(NAME);
    if (!Files.exists(path)) {
      return EMPTY;
    }
    try {
      byte[] bytes = Files.readAllBytes(path);
      ByteBuffer header = ByteBuffer.wrap(bytes);
      int length = bytes.length - HEADER_BYTES;
      if (length < 0
          || header.getInt() != FORMAT
          || header.getInt() != Hashing.crc32c().hashBytes(bytes, HEADER_BYTES, length).asInt()) {
        throw new IOException(path + " is damaged, or a newer version wrote it");
      }
      StateFile file = Wire.decode(StateFile.class, bytes, HEADER_BYTES, length);
      return new StateFile(file.index, file.state.upgraded());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the folder's file, atomically and durably. */
  void write(Path folder) {
    byte[] body = Wire.encode(StateFile.class, this).array();
    byte[] bytes =
        ByteBuffer.allocate(HEADER_BYTES + body.length)
            .putInt(FORMAT)
            .putInt(Hashing.crc32c().hashBytes(body).asInt())
            .put(body)
            .array();
    try {
      DurableFiles.createFolder(folder);
      DurableFiles.write(folder.resolve(NAME), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
