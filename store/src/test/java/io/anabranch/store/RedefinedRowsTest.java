package io.anabranch.store;

import static io.anabranch.store.Tables.A;
import static io.anabranch.store.Tables.B;
import static io.anabranch.store.Tables.C;
import static io.anabranch.store.Tables.D;
import static io.anabranch.store.Tables.apply;
import static io.anabranch.store.Tables.failsAt;
import static io.anabranch.store.Tables.number;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.tree.Tally;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Translated rows that get another definition, as a branch's copy does at production's swap. */
class RedefinedRowsTest {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId COPY = new TreeId(2);
  private static final TreeId INDEX = new TreeId(3);
  private static final TreeDef.Entries ENTRIES = Tables.index(COPY, null, null, false, D, C);
  private static final int ROWS = 1000;

  @TempDir Path folder;
  private Replica replica;
  private final TreeMap<Bytes, Bytes> rows = new TreeMap<>();

  @BeforeEach
  void open() {
    replica = new Replica(folder.resolve("store"));
  }

  @AfterEach
  void close() {
    replica.close();
  }

  @Test
  void aWriteReadsNoMoreThanBefore() throws RocksDBException {
    define(apply(C, "+", number(1)));
    writeAll("one");
    long before = bytesReadToWrite("two");
    TreeDef.Rows restated = define(apply(number(1), "+", C));
    assertThat(bytesReadToWrite("six")).isLessThan(before + ROWS);
    check(restated);
  }

  /** Two definitions with the same values can differ in the rows that are past a limit. */
  @Test
  void rowsThatFitOnlyOneOfTheDefinitionsAreReplacedWhole() {
    define(apply(C, "+", apply(number(0), "*", failsAt(7))));
    writeAll("first");
    TreeDef.Rows restated = define(apply(C, "+", apply(number(0), "*", failsAt(8))));
    writeAll("second");
    check(restated);
  }

  private TreeDef.Rows define(Expr c) {
    TreeDef.Rows copy = Tables.rows(ROOT, null, A, B, c, D);
    replica.reshape(Map.of(ROOT, Tables.ROOT, COPY, copy, INDEX, ENTRIES));
    return copy;
  }

  private void writeAll(String text) {
    replica.apply(batch -> {
      for (long i = 0; i < ROWS; i++) {
        Bytes row = Tables.row(i, 0, i % 23, text);
        Bytes key = Tables.CODEC.key(row);
        batch.write(ROOT, key, rows.put(key, row), row);
      }
    });
  }

  /** RocksDB's counters belong to the thread, so any database gives them. */
  private long bytesReadToWrite(String text) throws RocksDBException {
    try (RocksDB counters = RocksDB.open(folder.resolve("counters").toString())) {
      replica.ask(_ -> {
        counters.setPerfLevel(PerfLevel.ENABLE_COUNT);
        counters.getPerfContext().reset();
        return true;
      });
      writeAll(text);
      return replica.ask(_ -> counters.getPerfContext().getReadBytes());
    }
  }

  private void check(TreeDef.Rows definition) {
    Content copy = Content.derive(definition, rows);
    var tally = new Tally.Counter();
    copy.entries().forEach((key, row) -> tally.add(Span.of(key), Span.of(row)));
    try (Snapshot snapshot = replica.ask(Store::snapshot)) {
      copy.check(snapshot.tree(COPY, null), "the copy");
      assertThat(snapshot.tree(COPY, null).digest()).isEqualTo(tally.tally().digest());
      Content.derive(ENTRIES, copy.entries()).check(snapshot.tree(INDEX, null), "its index");
    }
  }
}
