package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** What a tree should hold, computed from scratch and without any of the store's code. */
record Content(
    TreeMap<Bytes, Bytes> entries,
    TreeMap<Bytes, SqlState> misfits,
    Map<Bytes, List<Bytes>> sources) {
  static Content ofRoot(Map<Bytes, Bytes> rows) {
    return new Content(new TreeMap<>(rows), new TreeMap<>(), Map.of());
  }

  static Content derive(TreeDef.Derived definition, TreeMap<Bytes, Bytes> source) {
    Content content = new Content(new TreeMap<>(), new TreeMap<>(), new HashMap<>());
    BiConsumer<Bytes, Bytes> add =
        switch (definition) {
          case TreeDef.Rows rows -> content.rows(new Translator(rows.mapping()));
          case TreeDef.Entries index ->
              content.index(
                  new EntryEncoder(Tables.LAYOUT, index.parts(), index.predicate()),
                  index.unique());
          case TreeDef.Rule rule ->
              content.rule(Evaluator.compile(rule.condition(), Tables.LAYOUT));
        };
    source.forEach((key, row) -> {
      try {
        add.accept(key, row);
      } catch (SqlException e) {
        content.misfits.put(key, e.state());
      }
    });
    return content;
  }

  private BiConsumer<Bytes, Bytes> rows(Translator translator) {
    return (key, row) -> {
      Translator.Translated translated = translator.translate(row);
      sources.computeIfAbsent(translated.key(), _ -> new ArrayList<>()).add(key);
      if (entries.putIfAbsent(translated.key(), translated.row()) != null) {
        misfits.put(key, SqlState.UNIQUE_VIOLATION);
      }
    };
  }

  private BiConsumer<Bytes, Bytes> index(EntryEncoder encoder, boolean unique) {
    Set<Bytes> seen = new HashSet<>();
    return (key, row) -> {
      EntryEncoder.Entry entry = encoder.encode(key, row);
      if (entry == null) {
        return;
      }
      entries.put(entry.bytes(), key);
      if (unique && !entry.hasNull() && !seen.add(entry.prefix())) {
        misfits.put(key, SqlState.UNIQUE_VIOLATION);
      }
    };
  }

  private BiConsumer<Bytes, Bytes> rule(Evaluator condition) {
    return (key, row) -> {
      if (Objects.equals(condition.evaluate(row), false)) {
        misfits.put(key, SqlState.CHECK_VIOLATION);
      }
    };
  }

  void check(TreeReader tree, String name) {
    assertThat(read(tree, KeyRange.ALL, false)).as(name).isEqualTo(List.copyOf(entries.entrySet()));
    assertThat(tree.count()).as(name).isEqualTo(entries.size());
    Map<Bytes, SqlState> found = new TreeMap<>();
    tree.misfits(misfit -> found.put(misfit.key(), misfit.state()) == null);
    assertThat(found).as(name).isEqualTo(misfits);
    assertThat(tree.misfitCount()).as(name).isEqualTo(misfits.size());
    assertThat(misfits.keySet().stream().limit(20)).as(name).allMatch(tree::isMisfit);
    sources.entrySet().stream()
        .limit(20)
        .forEach(e -> assertThat(tree.sourceKeys(e.getKey())).as(name).isEqualTo(e.getValue()));
    if (entries.isEmpty()) {
      return;
    }
    List<Bytes> keys = List.copyOf(entries.keySet());
    Bytes from = keys.get(keys.size() / 3);
    Bytes to = keys.get(keys.size() / 2);
    assertThat(tree.get(to)).as(name).isEqualTo(entries.get(to));
    assertThat(read(tree, new KeyRange(from, to), true))
        .as(name)
        .isEqualTo(List.copyOf(entries.subMap(from, to).reversed().entrySet()));
  }

  static List<Map.Entry<Bytes, Bytes>> read(TreeReader tree, KeyRange range, boolean reverse) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    try (RowCursor cursor = tree.scan(range, reverse)) {
      while (cursor.next()) {
        entries.add(Map.entry(cursor.key(), cursor.value()));
      }
    }
    return entries;
  }
}
