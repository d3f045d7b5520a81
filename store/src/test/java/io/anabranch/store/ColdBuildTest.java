package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Residence;
import io.anabranch.store.rocks.SimulatedResidence;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table is copied in a store whose memory has only what has been read. */
class ColdBuildTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId COPY = new TreeId(2);
  private static final int ROWS = 300;

  @TempDir Path folder;
  private Replica replica;

  private void fill(Residence residence) {
    replica =
        new Replica(
            folder, Storage.tiny(Replica.SCHEDULER, true, _ -> Long.MAX_VALUE, () -> residence));
    replica.reshape(Map.of(ROOT, Tables.ROOT));
    LongStream.range(0, ROWS)
        .forEach(id -> replica.apply(batch -> batch.write(ROOT, key(id), null, row(id, "old"))));
  }

  @AfterEach
  void close() {
    Failpoints.listen(null);
    replica.close();
  }

  @Test
  void theRowsThatWereReadDuringABuildAreInMemoryAfterIt() {
    fill(new SimulatedResidence(10_000));
    copyWhile(() -> replica.ask(store -> store.tree(ROOT, null).get(key(7))));
    assertThat(copiedFromMemory(7)).contains(row(7, "old"));
    assertThatThrownBy(() -> copiedFromMemory(8)).isInstanceOf(Miss.class);
  }

  @Test
  void aWarmStoreLeavesTheRowsOfSmallFilesToThePageCache() {
    var memory = new SimulatedResidence(10_000);
    var cold = new AtomicBoolean();
    fill(
        new Residence() {
          @Override
          public boolean isCold() {
            return cold.get();
          }

          @Override
          public <T> T watch(Miss.Read what, Supplier<T> read, Runnable waited) {
            return memory.watch(what, read, waited);
          }

          @Override
          public boolean lacks(Miss.Read read) {
            return memory.lacks(read);
          }
        });
    copyWhile(() -> replica.ask(store -> store.tree(ROOT, null).get(key(7))));
    cold.set(true);
    assertThatThrownBy(() -> copiedFromMemory(7)).isInstanceOf(Miss.class);
  }

  @Test
  void catchingUpFetchesTheRowsThatWereWritten() {
    fill(new SimulatedResidence(10_000));
    copyWhile(() ->
        LongStream.range(0, ROWS / 2)
            .forEach(id ->
                replica.ask(store -> {
                  Batch batch = store.batch();
                  batch.write(ROOT, key(id), row(id, "old"), row(id, "new"));
                  batch.commit(store.appliedIndex());
                  return true;
                })));
    // It reads each entry back, from the write buffer, which this store takes for the disk.
    assertThat(replica.<Long>ask(store -> store.reads().waits())).isEqualTo(ROWS / 2);
    assertThat(copiedFromMemory(7)).contains(row(7, "new"));
  }

  private void copyWhile(Runnable work) {
    var done = new AtomicBoolean();
    Failpoints.listen(point -> {
      if (point.equals("build.started") && !done.getAndSet(true)) {
        work.run();
      }
    });
    TreeDef copy = Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.C, Tables.D);
    replica.reshape(Map.of(ROOT, Tables.ROOT, COPY, copy));
    replica.await(List.of(COPY));
  }

  private Optional<Bytes> copiedFromMemory(long id) {
    return replica.ask(store ->
        store.reads().fromMemory(() -> Optional.ofNullable(store.tree(COPY, null).get(key(id)))));
  }

  private static Bytes row(long id, String text) {
    return Tables.row(id, id, id, text);
  }

  private static Bytes key(long id) {
    return Tables.CODEC.key(row(id, ""));
  }
}
