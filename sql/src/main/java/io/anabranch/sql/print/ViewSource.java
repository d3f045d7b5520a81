package io.anabranch.sql.print;

import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.sql.syntax.RelationName;
import java.util.Optional;

/** A view as a query reads it: its columns, and its query in the names of one schema. */
public record ViewSource(Table shape, String query) {
  public static Optional<ViewSource> find(Schema schema, RelationName name) {
    return schema
        .find(View.class, name.name())
        .filter(name::standsFor)
        .map(view -> new ViewSource(view.asTable(schema), new ViewPrinter(schema).query(view)));
  }
}
