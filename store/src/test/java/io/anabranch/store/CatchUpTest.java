package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Ledger;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A loaded build catches up with one insert and one delete, and reads both back. */
class CatchUpTest implements Ledger.Listener {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId COPY = new TreeId(2);
  private static final Bytes DELETED = Tables.row(1, 1, 1L, "deleted");
  private static final Bytes INSERTED = Tables.row(2, 2, 2L, "inserted");

  @TempDir Path folder;
  private final Tuning tuning = new Tuning(4 << 20, 16 << 20, false);
  private Rocks rocks;
  private Ledger ledger;
  private Build build;
  private Space copy;
  private Runnable afterStep = () -> {};

  @BeforeEach
  void loadABuild() {
    rocks = new Rocks(folder, tuning, Rocks.Use.SERVE);
    ledger = new Ledger(rocks, 1 << 20, this);
    TreeDef rows = Tables.rows(ROOT, null, Tables.A, Tables.B, Tables.C, Tables.D);
    step(batch -> batch.reshape(new Forest(Map.of(ROOT, Tables.ROOT), Map.of())));
    step(batch -> batch.write(ROOT, key(DELETED), null, DELETED));
    step(batch -> batch.reshape(new Forest(Map.of(ROOT, Tables.ROOT, COPY, rows), Map.of())));
    step(batch -> batch.write(ROOT, key(DELETED), DELETED, null));
    step(batch -> batch.write(ROOT, key(INSERTED), null, INSERTED));
    Build placed = ledger.place(ledger.shape().buildOf(COPY));
    ledger.copy(placed, Bytes.EMPTY, () -> true);
    build = ledger.load(placed, placed.spaces(), Map.of());
    copy = build.spaces().get(COPY).entries();
  }

  @AfterEach
  void close() {
    rocks.close();
    tuning.close();
  }

  @Test
  void writesThatTheStoreHasPass() {
    catchUp();
    assertThat(rocks.get(copy, key(INSERTED))).isEqualTo(INSERTED);
    assertThat(rocks.get(copy, key(DELETED))).isNull();
  }

  @Test
  void aLostInsertIsFound() {
    assertFound(key(INSERTED), null);
  }

  @Test
  void aLostDeleteIsFound() {
    assertFound(key(DELETED), DELETED);
  }

  @Test
  void aChangedValueIsFound() {
    assertFound(key(INSERTED), Tables.row(2, 2, 3L, "inserted"));
  }

  private void assertFound(Bytes key, Bytes wrongValue) {
    afterStep =
        () -> {
          var writes = new Writes(rocks);
          writes.set(copy, key, wrongValue);
          writes.commit();
        };
    assertThatThrownBy(this::catchUp)
        .matches(StoreException::isDamage)
        .hasMessageContaining("reads back");
  }

  private void catchUp() {
    ledger.catchUp(build, Bytes.EMPTY, () -> true);
  }

  private void step(Consumer<Batch> command) {
    Batch batch = ledger.begin();
    command.accept(batch);
    batch.commit(ledger.header().appliedIndex() + 1);
  }

  private static Bytes key(Bytes row) {
    return Tables.CODEC.key(row);
  }

  @Override
  public void written(long bytes) {
    afterStep.run();
  }

  @Override
  public void spilled(long bytes) {}

  @Override
  public void leftGarbage() {}

  @Override
  public void reshaped(boolean leftGarbage) {}
}
