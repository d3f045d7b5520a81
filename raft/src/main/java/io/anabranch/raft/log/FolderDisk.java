package io.anabranch.raft.log;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;

/** A real folder. */
public final class FolderDisk implements Disk {
  private final Path folder;
  private final boolean durable;

  public FolderDisk(Path folder) throws IOException {
    this(folder, true);
  }

  private FolderDisk(Path folder, boolean durable) throws IOException {
    this.folder = folder.toAbsolutePath();
    this.durable = durable;
    create(this.folder);
  }

  /** Returns a disk that does not sync its files, for a log that is never opened again. */
  public static FolderDisk throwaway(Path folder) throws IOException {
    return new FolderDisk(folder, false);
  }

  private static void create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = Objects.requireNonNull(folder.getParent());
      create(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (var channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  @Override
  public List<String> list() throws IOException {
    try (var files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public File open(String name) throws IOException {
    return new ChannelFile(
        FileChannel.open(
            folder.resolve(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE),
        durable);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    sync(folder);
  }

  private record ChannelFile(FileChannel channel, boolean durable) implements File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public ByteBuffer read(long offset, int length) throws IOException {
      var buffer = ByteBuffer.allocate(length);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, offset + buffer.position()) < 0) {
          throw new EOFException();
        }
      }
      return buffer.flip();
    }

    @Override
    public void write(long offset, ByteBuffer data) throws IOException {
      for (long at = offset; data.hasRemaining(); ) {
        at += channel.write(data, at);
      }
    }

    @Override
    public void sync() throws IOException {
      if (durable) {
        channel.force(false);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
