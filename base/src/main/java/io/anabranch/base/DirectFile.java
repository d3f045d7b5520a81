package io.anabranch.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A file that is read or written past the page cache. */
public final class DirectFile implements AutoCloseable {
  /** The disk is given only whole pages. */
  public static final int PAGE_BYTES = 4 << 10;

  private static final int TRANSFER_BYTES = QuietDisk.PIECE_BYTES + (32 << 10);
  private static final OpenOption DIRECT = directOption();

  /**
   * The JDK would lend an aligned buffer itself. But on a thread that also uses ordinary channels,
   * its cache of them leaked native memory as fast as the file was read.
   */
  private static final ThreadLocal<ByteBuffer> ALIGNED =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(TRANSFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES));

  private final FileChannel channel;

  private DirectFile(FileChannel channel) {
    this.channel = channel;
  }

  public static DirectFile open(Path file, OpenOption mode) throws IOException {
    return new DirectFile(FileChannel.open(file, mode, DIRECT));
  }

  /** Reads some bytes from any offset, as {@link FileChannel#read(ByteBuffer, long)} does. */
  public int read(ByteBuffer into, long offset) throws IOException {
    int before = Math.floorMod(offset, PAGE_BYTES);
    int pages = Math.ceilDiv(transferable(before + into.remaining()), PAGE_BYTES);
    ByteBuffer aligned = ALIGNED.get().clear().limit(pages * PAGE_BYTES);
    int count = Math.min(channel.read(aligned, offset - before) - before, into.remaining());
    if (count <= 0) {
      return -1;
    }
    into.put(aligned.slice(before, count));
    return count;
  }

  /** Writes whole pages. They reach the disk, but are durable only once the file is synced. */
  public void write(ByteBuffer pages, long offset) throws IOException {
    while (pages.hasRemaining()) {
      int count = transferable(pages.remaining());
      ByteBuffer piece = pages.slice(pages.position(), count);
      ByteBuffer aligned =
          piece.isDirect() && piece.alignmentOffset(0, PAGE_BYTES) == 0
              ? piece
              : ALIGNED.get().clear().put(piece).flip();
      int written = channel.write(aligned, offset);
      pages.position(pages.position() + written);
      offset += written;
    }
  }

  private static int transferable(int bytes) {
    return QuietDisk.requestBytes(Math.min(bytes, TRANSFER_BYTES));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** The JDK has this option only in a package that the compiler warns of. */
  private static OpenOption directOption() {
    try {
      return Stream.of(Class.forName("com.sun.nio.file.ExtendedOpenOption").getEnumConstants())
          .map(OpenOption.class::cast)
          .filter(option -> option.toString().equals("DIRECT"))
          .findFirst()
          .orElseThrow();
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("the JDK lacks the module jdk.unsupported", e);
    }
  }
}
