package io.anabranch.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.CompiledPool;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableRulesTest {
  private static final ColumnId KEY = new ColumnId(2);
  private static final Column COLUMN = new Column(KEY, "k", Type.TEXT, true, null, null, null);
  private static final Index INDEX =
      new Index(
          new IndexId(4),
          "t_k",
          List.of(new Index.Part(COLUMN.reference(), false, false)),
          null,
          true,
          false,
          null);

  private final Table table =
      new Table(
          new TableId(1),
          "t",
          List.of(COLUMN),
          new Table.PrimaryKey(new IndexId(3), "t_pkey", List.of(KEY)),
          KEY,
          List.of(INDEX),
          List.of(),
          null,
          null);

  @Test
  void aShardKeepsRulesOnlyWhileItsNodeHasRoom() {
    var schema = new Schema(1, List.of(table));
    var compiler = new Compiler();
    TableRules rules = compiler.rules(DatabaseId.PRODUCTION, schema, table.id());
    assertThat(compiler.rules(DatabaseId.PRODUCTION, schema, table.id())).isSameAs(rules);

    CompiledPool.Cache<Integer, Integer> otherShards = CompiledPool.PROCESS.newCache();
    for (int i = 0; i < 8; i++) {
      otherShards.put(i, i, Runtime.getRuntime().maxMemory() / 64);
    }
    otherShards.clear();
    assertThat(compiler.rules(DatabaseId.PRODUCTION, schema, table.id())).isNotSameAs(rules);
  }

  @Test
  void theRulesOfManyTablesKeepNoRows() {
    var rules = new TableRules(table);
    WeakReference<byte[]> row = write(rules);

    System.gc();
    assertThat(row.refersTo(null)).isTrue();
    assertThat(rules.table()).isEqualTo(table);
  }

  private static WeakReference<byte[]> write(TableRules rules) {
    Bytes row = rules.complete(rules.codec().encode(List.of("x".repeat(1_000_000))));
    assertThat(rules.entry(INDEX.id(), rules.key(row), row)).isNotNull();
    assertThat(rules.uniqueValues(row)).hasSize(1);
    return new WeakReference<>(row.array());
  }

  @Test
  void aSlowEntryIsComputedOnceAndCountsAlikeWhenItIsFound() {
    Expr cut =
        Typing.function(
            "md5",
            List.of(
                Typing.function(
                    "regexp_replace",
                    List.of(
                        COLUMN.reference(),
                        Exprs.literal("(a*b|a)"),
                        Exprs.literal("x"),
                        Exprs.literal("g")))));
    var index =
        new Index(
            INDEX.id(),
            "t_cut",
            List.of(new Index.Part(cut, false, false)),
            null,
            false,
            false,
            null);
    var rules =
        new TableRules(
            new Table(
                table.id(),
                "t",
                table.columns(),
                table.primaryKey(),
                KEY,
                List.of(index),
                List.of(),
                null,
                null));
    Bytes row = rules.codec().encode(List.of("a".repeat(16_000)));

    List<Long> computing = new ArrayList<>();
    List<Long> finding = new ArrayList<>();

    assertThat(rules.complete(row, null, computing::add)).isEqualTo(row);
    long counted = rules.countedNanos();
    rules.findEntries(row, finding::add);
    assertThat(rules.countedNanos()).as("finding an entry is not charged").isEqualTo(counted);

    assertThat(computing.getLast()).isGreaterThan(100_000_000).isEqualTo(finding.getLast());
    assertThat(computing).hasSizeGreaterThan(50);
    assertThat(finding).hasSizeLessThan(3);
    assertThat(rules.entry(index.id(), Bytes.EMPTY, row))
        .isEqualTo(
            KeyCodec.forIndex(index.parts())
                .encode(List.of(Evaluator.compile(cut, rules.layout()).evaluate(row))));
    assertThat(rules.entry(index.id(), Bytes.EMPTY, rules.codec().encode(List.of("a"))))
        .isNotEqualTo(rules.entry(index.id(), Bytes.EMPTY, row));
  }
}
