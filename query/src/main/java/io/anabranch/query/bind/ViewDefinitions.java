package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.View;
import io.anabranch.sql.edit.ViewBinder;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.ViewPrinter;
import io.anabranch.sql.syntax.Query;
import java.util.List;

/** Turns the query of CREATE VIEW into the text that the view keeps. */
public final class ViewDefinitions {
  private ViewDefinitions() {}

  /**
   * Is a {@link ViewBinder}. What it writes out it binds again, so that no view is kept whose text
   * would fail later, and loading a printed view gives the same text.
   */
  public static ViewBinder.Bound bind(Query query, Schema schema, Environment environment) {
    Spelled first = spell(query, schema);
    List<String> names = first.bound().columns().stream().map(ResultColumn::name).toList();
    Spelled again;
    try {
      again =
          spell(
              (Query)
                  Parser.parse(new ViewPrinter(schema).query(first.text().parts(), names))
                      .getFirst()
                      .statement(),
              schema);
    } catch (SqlException e) {
      throw e.state() == SqlState.AMBIGUOUS_COLUMN
          ? SqlException.unsupported("a view that reads two columns of one name from a subquery")
          : e;
    }
    return new ViewBinder.Bound(
        names,
        again.bound().types(),
        ViewText.compact(new ViewLiterals(schema, environment, names, again.text()).fixed()),
        again.keys());
  }

  private record Spelled(BoundQuery bound, ViewText text, List<View.Key> keys) {}

  private static Spelled spell(Query query, Schema schema) {
    Binding binding = SchemaOnly.binding(schema, 0);
    BoundQuery bound = QueryBinder.bind(query, new Names(binding).inner(), List.of());
    var text = new ViewText();
    new QuerySpelling(text, schema).query(query, new Names(SchemaOnly.binding(schema, 0)), true);
    return new Spelled(
        bound,
        text,
        binding.groupedByKey().stream()
            .map(table -> new View.Key(table, schema.table(table).primaryKey().columns()))
            .toList());
  }
}
