package io.anabranch.sql.print;

import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.schema.Views;
import io.anabranch.sql.parse.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the views of a schema, with the names that it has now. */
public final class ViewPrinter {
  private final Views views;

  public ViewPrinter(Schema schema) {
    this.views = new Views(schema);
  }

  public String create(View view) {
    return "CREATE VIEW " + DefinitionPrinter.name(view) + " AS\n" + query(view);
  }

  public String replace(View view) {
    return "CREATE OR REPLACE VIEW " + DefinitionPrinter.name(view) + " AS\n" + query(view);
  }

  /** Returns the statements that create all views, in an order in which they run. */
  public List<String> createAll() {
    return views.inOrder().stream().map(this::create).toList();
  }

  /** Returns a view's query, in which every table, view and type of the schema is qualified. */
  public String query(View view) {
    return query(view.text(), view.columns().stream().map(View.Output::name).toList());
  }

  /** Does the same for a text whose results have these names. */
  public String query(List<ViewPart> text, List<String> columns) {
    var sql = new StringBuilder();
    for (ViewPart part : text) {
      sql.append(
          switch (part) {
            case ViewPart.Words words -> words.sql();
            case ViewPart.Alias alias -> alias(sql, alias.name());
            case ViewPart.OwnColumn own -> alias(sql, columns.get(own.position()));
            case ViewPart.Source source -> {
              Table table = views.source(source.id()).orElseThrow();
              yield qualified(table.namespace(), table.name());
            }
            case ViewPart.SourceColumn column ->
                Names.quote(views.column(column).orElseThrow().name());
            case ViewPart.NamedType type ->
                qualified(null, views.typeName(type.id()).orElseThrow());
            case ViewPart.EnumValue value -> SqlPrinter.literal(views.label(value).orElseThrow());
          });
    }
    return sql.toString();
  }

  private static String qualified(@Nullable String namespace, String name) {
    return (namespace == null ? "public" : Names.quote(namespace)) + "." + Names.quote(name);
  }

  /** Only a lone column or table ends in a qualified name, and it needs no alias of that name. */
  private static String alias(StringBuilder before, String name) {
    String own = "." + Names.quote(name);
    return before.indexOf(own, before.length() - own.length()) >= 0
        ? ""
        : " AS " + Names.quote(name);
  }
}
