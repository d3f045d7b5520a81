package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Relation;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;

/** A planned query, or anything else that can stand in FROM. */
record QueryPlan(List<ResultColumn> columns, Relation rows) {
  List<Type> types() {
    return ResultColumn.types(columns);
  }

  /** Like {@link #renamed(List)}, for a query whose columns may depend on the schema. */
  QueryPlan renamed(List<String> names, Positions positions) {
    QueryPlan renamed = renamed(names);
    positions.notePicked(columns.subList(0, names.size()), columns);
    return renamed;
  }

  /** Returns the plan with its first columns renamed. */
  QueryPlan renamed(List<String> names) {
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table has "
              + columns.size()
              + " columns available but "
              + names.size()
              + " columns specified");
    }
    List<ResultColumn> renamed = new ArrayList<>(columns);
    for (int i = 0; i < names.size(); i++) {
      renamed.set(i, columns.get(i).withName(names.get(i)));
    }
    return new QueryPlan(renamed, rows);
  }
}
