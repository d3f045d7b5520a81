package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.read.Trees;
import io.anabranch.branching.support.Digests;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Translates a table's source rows afresh, and compares the branch's rows and indexes with the
 * result.
 */
record DerivationCheck(
    Table table, BaseTable base, Trees trees, Scanner scanner, Findings findings) {
  void run() {
    if (!base.keepsKey()) {
      rekeyedRows();
    } else if (!base.placement().rows().equals(base.sourceRows())) {
      Translator translator = new Translator(base.mapping());
      RowCursor expected =
          new MappedCursor(
              source().scan(KeyRange.ALL, false),
              row ->
                  translate(translator, row.value()).map(Translator.Translated::row).orElse(null));
      scanner.compare(table, expected, rows().scan(KeyRange.ALL, false), findings);
    }
    table.indexes().forEach(this::index);
  }

  /** Under a new key the two orders differ, so each side is looked up in the other. */
  private void rekeyedRows() {
    Translator translator = new Translator(base.mapping());
    TreeReader source = source();
    TableReader rows = rows();
    java.util.function.Function<Bytes, Optional<Translator.Translated>> shown =
        key ->
            base.sourceKeys(key, trees).stream()
                .findFirst()
                .map(source::get)
                .flatMap(row -> translate(translator, row))
                .filter(row -> row.key().equals(key));
    scanner.each(
        source.scan(KeyRange.ALL, false),
        row ->
            translate(translator, row.value())
                .ifPresent(expected -> {
                  List<Bytes> sources = base.sourceKeys(expected.key(), trees);
                  if (rows.get(expected.key()) == null || !sources.contains(row.key())) {
                    findings.add(table, expected.key(), BranchRequests.Difference.Kind.MISSING);
                  }
                }));
    scanner.each(
        rows.scan(KeyRange.ALL, false),
        row ->
            findings.compare(
                table,
                row.key(),
                shown.apply(row.key()).map(Translator.Translated::row).orElse(null),
                row.value()));
  }

  /** Digests settle the usual case in two scans; lookups name the rows only if they differ. */
  private void index(Index index) {
    EntryEncoder encoder = new EntryEncoder(table.layout(), index.parts(), index.predicate());
    TreeReader entries = trees.open(base.placement().index(index.id()));
    TableReader rows = rows();
    AtomicLong balance = new AtomicLong();
    scanner.each(
        rows.scan(KeyRange.ALL, false),
        row ->
            entry(encoder, row.key(), row.value())
                .ifPresent(entry -> balance.addAndGet(Digests.of(entry))));
    scanner.each(
        entries.scan(KeyRange.ALL, false), entry -> balance.addAndGet(-Digests.of(entry.key())));
    if (balance.get() == 0) {
      return;
    }
    scanner.each(
        rows.scan(KeyRange.ALL, false),
        row ->
            entry(encoder, row.key(), row.value())
                .filter(entry -> entries.get(entry) == null)
                .ifPresent(
                    _ -> findings.add(table, row.key(), BranchRequests.Difference.Kind.MISSING)));
    scanner.each(
        entries.scan(KeyRange.ALL, false),
        entry -> {
          Bytes key = encoder.rowKey(entry.key());
          Bytes shown = rows.get(key);
          if (shown == null
              ? !isSetAsideOnRead(key)
              : entry(encoder, key, shown).filter(entry.key()::equals).isEmpty()) {
            findings.add(table, key, BranchRequests.Difference.Kind.EXTRA);
          }
        });
  }

  /** The index follows the rows that are stored, so it rightly has such a row's entry. */
  private boolean isSetAsideOnRead(Bytes key) {
    return base.projection() != null && trees.open(base.placement().rows()).get(key) != null;
  }

  private TreeReader source() {
    return trees.open(base.sourceRows());
  }

  private TableReader rows() {
    return base.reader(table, trees);
  }

  /** A row that cannot be converted is a misfit, and rightly absent. */
  static Optional<Translator.Translated> translate(Translator translator, Bytes row) {
    try {
      return Optional.of(translator.translate(row));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private static Optional<Bytes> entry(EntryEncoder encoder, Bytes key, Bytes row) {
    try {
      return Optional.ofNullable(encoder.encode(key, row)).map(EntryEncoder.Entry::bytes);
    } catch (SqlException _) {
      return Optional.empty();
    }
  }
}
