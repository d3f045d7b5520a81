package io.anabranch.net.files;

import io.anabranch.base.Bytes;
import io.anabranch.base.QuietDisk;
import io.anabranch.net.Lane;
import io.anabranch.net.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** How a file travels: as pieces that the receiver asks for, each with a checksum. */
final class Chunks {
  static final int BYTES = QuietDisk.PIECE_BYTES;

  private Chunks() {}

  /** Asks for a piece. A receiver that resumes gives the checksum of what it holds there. */
  record Read(String id, String file, long offset, int length, @Nullable Integer held)
      implements Request<Answer> {
    Read {
      FileManifest.requirePlainName(file);
      Objects.checkIndex(length, BYTES + 1);
    }

    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  sealed interface Answer {}

  /** The bytes come last, so that the encoder sizes its buffer exactly and copies them once. */
  record Data(int checksum, Bytes bytes) implements Answer {}

  /** What the receiver holds is right. */
  record Same() implements Answer {}

  /** The source no longer has the file. */
  record Gone() implements Answer {}

  static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  static byte[] read(FileChannel file, long offset, int length) throws IOException {
    var buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, offset + buffer.position()) < 0) {
        throw new java.io.EOFException();
      }
    }
    return buffer.array();
  }
}
