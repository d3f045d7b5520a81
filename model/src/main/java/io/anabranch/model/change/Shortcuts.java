package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Shortcut;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the generated code for each kind of tree that a build makes. */
public final class Shortcuts {
  private Shortcuts() {}

  /**
   * Makes rows under their keys. A new key is followed by the old one, and its value starts with
   * the old one's length.
   */
  public static Shortcut rows(RowMapping mapping) {
    List<Shortcut.Step> steps = new ArrayList<>();
    boolean keepsKey = Translator.keepsKey(mapping);
    if (!keepsKey) {
      for (ColumnId column : mapping.to().key()) {
        Expr value = mapping.values().get(RowCodec.fieldOf(mapping.to(), column));
        steps.add(new Shortcut.Part(new Index.Part(value, false, false), false));
      }
    }
    steps.add(new Shortcut.RowKey());
    steps.add(new Shortcut.EndKey(Integer.MAX_VALUE));
    if (!keepsKey) {
      steps.add(new Shortcut.RowKeyLength());
    }
    steps.add(new Shortcut.Row(mapping.values()));
    return Shortcut.of(mapping.from(), steps);
  }

  /** Makes an index's entries, each with the length of its row's key. A unique one refuses NULL. */
  public static Shortcut entries(
      Layout source, List<Index.Part> parts, @Nullable Expr predicate, boolean unique) {
    List<Shortcut.Step> steps = new ArrayList<>();
    if (predicate != null) {
      steps.add(new Shortcut.Where(predicate));
    }
    parts.forEach(part -> steps.add(new Shortcut.Part(part, !unique)));
    steps.add(new Shortcut.RowKey());
    steps.add(new Shortcut.EndKey(EntryEncoder.mostBytes(parts)));
    steps.add(new Shortcut.RowKeyLength());
    return Shortcut.of(source, steps);
  }

  /** Passes over the rows that meet a rule. */
  public static Shortcut rule(Layout source, Expr condition) {
    return Shortcut.of(
        source, List.of(new Shortcut.Where(new Expr.Not(condition)), new Shortcut.Refuse()));
  }
}
