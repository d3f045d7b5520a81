package io.anabranch.catalog.state;

import com.google.common.hash.Hashing;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.raft.DamagedStateException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog's state at one log index, as a file: a format number, a checksum, and the state. */
record StateFile(long index, CatalogState state) {
  static final StateFile EMPTY = new StateFile(0, CatalogState.EMPTY);
  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);
  private static final String NAME = "catalog.state";
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Reads a replica's own file. A damaged one is set aside, for the log or a peer to replace. */
  static StateFile recover(Path folder) {
    try {
      return read(folder);
    } catch (DamagedStateException e) {
      Path aside = folder.resolve(NAME + ".damaged");
      LOG.error("The catalog's state is damaged, and is moved to {}", aside, e);
      try {
        DurableFiles.delete(aside);
        DurableFiles.move(folder.resolve(NAME), aside);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      return EMPTY;
    }
  }

  static StateFile read(Path folder) {
    Path path = folder.resolve(NAME);
    if (!Files.exists(path)) {
      return EMPTY;
    }
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(path);
    } catch (FileSystemException e) {
      // The file did not open, as for a lack of rights, which says nothing of its content.
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      throw new DamagedStateException(path + " cannot be read", e);
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    int length = bytes.length - HEADER_BYTES;
    if (length < 0
        || header.getInt(Integer.BYTES)
            != Hashing.crc32c().hashBytes(bytes, HEADER_BYTES, length).asInt()) {
      throw new DamagedStateException(path + " is damaged", null);
    }
    if (header.getInt(0) != FORMAT) {
      throw new UncheckedIOException(
          new IOException(path + " is damaged, or a newer version wrote it"));
    }
    StateFile file = Wire.decode(StateFile.class, bytes, HEADER_BYTES, length);
    return new StateFile(file.index, file.state.upgraded());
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
