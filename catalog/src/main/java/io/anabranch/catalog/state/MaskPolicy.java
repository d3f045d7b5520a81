package io.anabranch.catalog.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What has been decided about production's columns, by their ids. It forgets none that is dropped,
 * since a revert or an older branch may show it. {@link Masks} says what follows.
 *
 * @param earlier the columns that production had when the first mask was set
 */
public record MaskPolicy(Bytes key, Set<ColumnId> earlier, Map<ColumnId, Mask> columns) {
  /**
   * One column's mask, and whether an administrator chose it.
   *
   * @param wasShown whether a merge brought it to a column that older branches may still show clear
   */
  public record Mask(MaskKind kind, boolean reviewed, boolean wasShown) {
    public boolean hides() {
      return kind != MaskKind.CLEAR;
    }
  }

  public static MaskPolicy startingAt(Schema production, Bytes key) {
    return new MaskPolicy(
        key,
        production.tables().stream()
            .flatMap(table -> table.columns().stream())
            .map(column -> column.id())
            .collect(Collectors.toUnmodifiableSet()),
        Map.of());
  }

  public MaskPolicy with(Map<ColumnId, Mask> masks) {
    Map<ColumnId, Mask> all = new HashMap<>(columns);
    all.putAll(masks);
    return new MaskPolicy(key, earlier, Map.copyOf(all));
  }

  @Override
  public String toString() {
    return "MaskPolicy" + columns;
  }
}
