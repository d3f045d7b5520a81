package io.anabranch.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What a restart finds after a failed sync must still be there after a loss of power. */
class FailedSyncTest {
  private final CachedFile file = new CachedFile();

  @Test
  void recoveredEntriesAreDurable() throws IOException {
    Segment segment = Segment.create("segment", file, Position.START, new SplittableRandom(1));
    segment.append(List.of(entry("first")));
    file.failsNextSync = true;
    assertThatThrownBy(() -> segment.append(List.of(entry("second"), entry("third"))))
        .hasMessage("Input/output error");

    assertThat(Segment.recover("segment", file).terms().lastIndex()).isEqualTo(3);
    file.losePower();
    assertThat(Segment.recover("segment", file).terms().lastIndex()).isEqualTo(3);
  }

  private static Entry entry(String text) {
    return new Entry(1, Entry.Kind.COMMAND, Bytes.utf8(text));
  }

  /** A file as Linux keeps it: a failed sync leaves the bytes readable, and never writes them. */
  private static final class CachedFile implements Disk.File {
    private final byte[] disk = new byte[8192];
    private final BitSet dirty = new BitSet();
    private byte[] cache = disk.clone();
    boolean failsNextSync;

    void losePower() {
      cache = disk.clone();
    }

    @Override
    public long size() {
      return cache.length;
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      return ByteBuffer.wrap(cache.clone()).slice((int) offset, length);
    }

    @Override
    public void write(long offset, ByteBuffer data) {
      dirty.set((int) offset, (int) offset + data.remaining());
      data.get(cache, (int) offset, data.remaining());
    }

    @Override
    public void sync() throws IOException {
      BitSet written = (BitSet) dirty.clone();
      dirty.clear();
      if (failsNextSync) {
        failsNextSync = false;
        throw new IOException("Input/output error");
      }
      written.stream().forEach(at -> disk[at] = cache[at]);
    }

    @Override
    public void close() {}
  }
}
