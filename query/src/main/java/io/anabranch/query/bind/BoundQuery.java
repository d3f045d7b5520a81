package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.Node;
import java.util.ArrayList;
import java.util.List;

/** A query's tree, and how each of its columns is described. */
public record BoundQuery(List<ResultColumn> columns, Node node) {
  public List<Type> types() {
    return ResultColumn.types(columns);
  }

  /** Returns the query with its first columns renamed. */
  BoundQuery renamed(List<String> names, Positions positions) {
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table has %d columns available but %d columns specified"
              .formatted(columns.size(), names.size()));
    }
    positions.noteAliased(columns.subList(0, names.size()), columns);
    List<ResultColumn> renamed = new ArrayList<>(columns);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, columns.get(i).withName(names.get(i)));
    }
    return new BoundQuery(renamed, node);
  }
}
