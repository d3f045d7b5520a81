package io.anabranch.gateway.session;

import com.google.common.collect.Lists;
import io.anabranch.base.MigrationTables;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.Violation;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The renames of Django's content types that wait for their transaction's commit, as all edits do.
 * No shard has them yet, so queries compute the new names.
 */
public final class ModelRenames {
  private static final String ID = "id";
  private static final String MODEL = "model";

  private record Rename(RelationName table, Term.Numeral id, Term.Text model) {}

  private ModelRenames() {}

  /**
   * Returns what a table's columns hold after the statements, if renames are all that they do to
   * it.
   */
  static Map<String, Term> valuesAfter(List<Ddl> statements, Table table) {
    if (!isContentTypes(RelationName.of(table))
        || statements.stream().anyMatch(ModelRenames::isOtherEdit)) {
      return Map.of();
    }
    List<Term> cases = new ArrayList<>();
    for (Ddl statement : statements.reversed()) {
      rename(statement)
          .filter(rename -> rename.table().standsFor(table))
          .ifPresent(rename -> {
            cases.add(new Term.Operator("=", List.of(new Term.Name(null, ID), rename.id())));
            cases.add(rename.model());
          });
    }
    if (cases.isEmpty()) {
      return Map.of();
    }
    cases.add(new Term.Name(null, MODEL));
    return Map.of(MODEL, new Term.Form(Term.Form.Kind.CASE, List.copyOf(cases)));
  }

  /** The error of a unique key, and the condition for the rows that a rename would clash with. */
  public record Clash(Violation violation, String condition) {}

  /**
   * Returns what to look for before a statement, if it is a rename in a table with Django's key.
   */
  public static Optional<Clash> clashOf(Ddl statement, Schema schema) {
    Optional<Table> table = schema.findTable(MigrationTables.CONTENT_TYPES);
    return rename(statement)
        .flatMap(rename ->
            table
                .filter(rename.table()::standsFor)
                .flatMap(ModelRenames::keyOfNames)
                .map(key ->
                    new Clash(
                        Violation.duplicate(table.orElseThrow(), key.name()),
                        "model = %s AND id <> %s AND app_label = (SELECT app_label FROM %s WHERE id = %2$s)"
                            .formatted(
                                SqlPrinter.literal(rename.model().value()),
                                rename.id().digits(),
                                rename.table()))));
  }

  private static Optional<Index> keyOfNames(Table table) {
    List<Expr> names =
        Stream.of("app_label", MODEL)
            .flatMap(name -> table.findColumn(name).stream())
            .<Expr>map(Column::reference)
            .toList();
    return table.indexes().stream()
        .filter(index -> index.unique() && index.predicate() == null && names.size() == 2)
        .filter(index -> Lists.transform(index.parts(), Index.Part::value).equals(names))
        .findFirst();
  }

  private static boolean isOtherEdit(Ddl statement) {
    List<RelationName> tables =
        switch (statement) {
          case Ddl.Update update when rename(update).isEmpty() ->
              List.of(update.write().table().name());
          case Ddl.AlterTable alter -> List.of(alter.name());
          case Ddl.DropTable drop -> drop.names();
          default -> List.of();
        };
    return tables.stream().anyMatch(ModelRenames::isContentTypes);
  }

  /** Recognizes an update that gives the content type of one id another model, and does no more. */
  private static Optional<Rename> rename(Ddl statement) {
    if (!(statement instanceof Ddl.Update edit)) {
      return Optional.empty();
    }
    Write.Update update = edit.write();
    return isContentTypes(update.table().name())
            && update.from() == null
            && comparedWith(ID, update.where()) instanceof Term.Numeral id
            && update.assignments().size() == 1
            && update.assignments().getFirst().column().equals(MODEL)
            && update.assignments().getFirst().value() instanceof Term.Text model
        ? Optional.of(new Rename(update.table().name(), id, model))
        : Optional.empty();
  }

  private static @Nullable Term comparedWith(String column, @Nullable Term condition) {
    return condition instanceof Term.Operator(String symbol, List<Term> operands)
            && symbol.equals("=")
            && operands.getFirst() instanceof Term.Name name
            && name.name().equals(column)
        ? operands.getLast()
        : null;
  }

  private static boolean isContentTypes(RelationName table) {
    return table.name().equals(MigrationTables.CONTENT_TYPES);
  }
}
