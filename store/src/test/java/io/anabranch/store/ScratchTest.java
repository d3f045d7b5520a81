package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
  private static final Bytes KEY = Bytes.utf8("key");

  @TempDir Path folder;

  private static PackedEntries entry(String value) {
    return new PackedEntries.Builder(0).add(Bytes.EMPTY, KEY, Bytes.utf8(value)).build();
  }

  @Test
  void entriesThatAreSetEarlyAreDurableWithTheNextBatch() {
    try (var replica = new Replica(folder.resolve("store"))) {
      assertThat(replica.store.putScratchEarly(1, entry("early"))).isFalse();
      replica.apply(batch -> batch.putScratch(1, entry("one")));
      assertThat(replica.store.putScratchEarly(1, entry("early"))).isTrue();
      replica.apply(batch -> batch.putScratch(1, PackedEntries.NONE));
      replica.truncate();
      replica.crash();
      Bytes kept = replica.ask(store -> store.scratch(1).get(KEY));
      assertThat(kept).isEqualTo(Bytes.utf8("early"));
    }
  }

  @Test
  void aVeryLargePieceTakesNoCopiesOnTheHeapAndKeepsItsPlaceInTheOrder() {
    String large = "x".repeat(20 << 20);
    PackedEntries piece = entry(large);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var replica = new Replica(folder.resolve("store"))) {
      replica.apply(batch -> batch.putScratch(1, entry("small")));
      long before = threads.getCurrentThreadAllocatedBytes();
      assertThat(replica.store.putScratchEarly(1, piece)).isTrue();
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(large.length() / 2);
      assertThat(Bytes.utf8(large).equals(replica.ask(store -> store.scratch(1).get(KEY))))
          .isTrue();

      replica.apply(batch -> {
        batch.putScratch(1, piece);
        batch.putScratch(1, entry("later"));
      });
      assertThat(Bytes.utf8("later").equals(replica.ask(store -> store.scratch(1).get(KEY))))
          .isTrue();
    }
  }

  @Test
  void aScratchOutlivesASweepAndACrashAndADroppedOneStaysInItsSnapshots() {
    try (var replica = new Replica(folder.resolve("store"))) {
      replica.apply(batch -> batch.putScratch(1, entry("one")));
      replica.apply(batch -> batch.putScratch(2, entry("two")));
      var swept = new AtomicBoolean();
      Failpoints.listen(name -> swept.compareAndSet(false, name.equals("store.sweep")));
      try (Snapshot earlier = replica.ask(Store::snapshot)) {
        replica.apply(batch -> batch.dropScratch(1));
        assertThat(replica.ask(store -> store.scratch(1) == null).booleanValue()).isTrue();
        assertThat(earlier.scratch(1).get(KEY)).isEqualTo(Bytes.utf8("one"));
      }
      Replica.until(swept::get);
      replica.truncate();
      replica.crash();
      Bytes kept = replica.ask(store -> store.scratch(2).get(KEY));
      assertThat(kept).isEqualTo(Bytes.utf8("two"));
    } finally {
      Failpoints.listen(null);
    }
  }
}
