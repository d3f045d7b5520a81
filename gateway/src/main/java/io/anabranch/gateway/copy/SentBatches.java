package io.anabranch.gateway.copy;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.exec.RowBatch;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;

/** A temporary file of the batches that a COPY has sent, from which it can send them again. */
final class SentBatches implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final RowBatch.Target target;
  private final int shardCount;
  private final FileChannel file;
  private final FileStore disk;
  private long batches;
  private long bytes;

  SentBatches(Path folder, RowBatch.Target target, int shardCount) throws IOException {
    this.target = target;
    this.shardCount = shardCount;
    this.disk = Files.getFileStore(folder);
    // The file is unlinked as it is opened, so not even a crash leaves it behind.
    this.file =
        FileChannel.open(
            Files.createTempFile(folder, "copy", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns whether it takes over a quarter of what the disk would have free without it. */
  boolean crowdsTheDisk() throws IOException {
    return bytes > disk.getUsableSpace() / 3;
  }

  void add(RowBatch batch) throws IOException {
    var output =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(file.position(bytes)), BUFFER_BYTES));
    output.writeInt(batch.size());
    for (int shard = 0; shard < shardCount; shard++) {
      List<Bytes> rows = batch.rowsOn(shard);
      for (int i = 0; i < rows.size(); i++) {
        output.writeLong(batch.origin(shard, i));
        output.writeInt(rows.get(i).length());
        output.write(rows.get(i).array());
      }
    }
    output.flush();
    bytes = file.position();
    batches++;
  }

  void forEach(Consumer<RowBatch> action) throws IOException {
    var input =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    for (long number = 0; number < batches; number++) {
      var batch = new RowBatch(target, shardCount);
      for (int rows = input.readInt(); rows > 0; rows--) {
        long line = input.readLong();
        byte[] row = new byte[input.readInt()];
        input.readFully(row);
        batch.add(Bytes.wrap(row), line);
      }
      action.accept(batch);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
