package io.anabranch.net.files;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.CallException;
import io.anabranch.net.Lane;
import io.anabranch.net.Request;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How a file travels: as pieces that the receiver asks for. An answer is the piece followed by its
 * checksum, the checksum alone if the receiver holds that piece, or empty if the file is gone. It
 * is plain bytes, which the transport need not copy to encode.
 */
final class Chunks {
  static final int BYTES = QuietDisk.PIECE_BYTES;

  /** A smaller file costs the page cache nothing, and is likely to be read again at once. */
  static final long LEAST_DIRECT_BYTES = 1 << 20;

  static final Bytes GONE = Bytes.EMPTY;

  /** Reads as {@link java.nio.channels.FileChannel#read(ByteBuffer, long)} does. */
  interface Reader {
    int read(ByteBuffer into, long offset) throws IOException;
  }

  private Chunks() {}

  /** Asks for a piece. A receiver that resumes gives the checksum of what it holds there. */
  record Read(
      String id, String file, long offset, int length, @Nullable Integer held, boolean awaited)
      implements Request<Bytes> {
    Read {
      FileManifest.requirePlainName(file);
      Objects.checkIndex(length, BYTES + 1);
    }

    Priority priority() {
      return awaited ? Priority.AWAITED : Priority.BEHIND;
    }

    @Override
    public Lane lane() {
      return Lane.BULK;
    }

    Bytes answerFrom(Reader source) throws IOException {
      var answer = ByteBuffer.allocate(length + Integer.BYTES);
      int checksum = checksum(fill(answer.slice(0, length), source, offset));
      return Objects.equals(held, checksum)
          ? Bytes.wrap(Ints.toByteArray(checksum))
          : Bytes.wrap(answer.putInt(length, checksum).array());
    }

    /** Returns the checked piece, which is empty if the receiver holds it. */
    ByteBuffer pieceOf(Bytes answer) {
      return pieceOf(ByteBuffer.wrap(answer.array()));
    }

    ByteBuffer pieceOf(ByteBuffer answer) {
      if (!answer.hasRemaining()) {
        throw new FileTransfer.SourceGoneException(id);
      }
      if (held != null && answer.limit() == Integer.BYTES && answer.getInt(0) == held) {
        return ByteBuffer.allocate(0);
      }
      if (answer.limit() != length + Integer.BYTES
          || checksum(answer.slice(0, length)) != answer.getInt(length)) {
        throw new CallException.OutcomeUnknown("a piece of " + file + " arrived damaged");
      }
      return answer.slice(0, length);
    }
  }

  static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  static ByteBuffer fill(ByteBuffer buffer, Reader file, long offset) throws IOException {
    while (buffer.hasRemaining()) {
      if (file.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException();
      }
    }
    return buffer.flip();
  }
}
