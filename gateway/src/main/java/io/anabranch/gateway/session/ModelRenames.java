package io.anabranch.gateway.session;

import io.anabranch.base.MigrationTables;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The renames of Django's content types that wait for their transaction's commit, as all edits do.
 * No read sees them, but Django may go on to look up and rename a model that they do not concern.
 */
public final class ModelRenames {
  private static final String MODEL = "model";

  /** Old and new. A rollback to a savepoint leaves them, which only refuses more. */
  private final Set<String> names = new HashSet<>();

  private boolean otherEdits;
  private boolean reading;

  void clear() {
    names.clear();
    otherEdits = false;
  }

  void note(Ddl statement) {
    List<RelationName> tables =
        switch (statement) {
          case Ddl.Update update when newName(update.write()).isEmpty() ->
              List.of(update.write().table().name());
          case Ddl.AlterTable alter -> List.of(alter.name());
          case Ddl.DropTable drop -> drop.names();
          default -> List.of();
        };
    otherEdits |= tables.stream().anyMatch(ModelRenames::isContentTypes);
  }

  /** Notes an update that now waits, with the models that it matched. */
  public void note(Write.Update update, Collection<String> oldNames) {
    newName(update)
        .ifPresent(name -> {
          names.add(name);
          names.addAll(oldNames);
        });
  }

  /** Returns whether it gives the content type of one id another model, and does no more. */
  public static boolean isRename(Write.Update update) {
    return newName(update).isPresent();
  }

  private static Optional<String> newName(Write.Update update) {
    return isContentTypes(update.table().name())
            && update.from() == null
            && comparedWith("id", update.where()) instanceof Term.Numeral
            && update.assignments().size() == 1
            && update.assignments().getFirst().column().equals(MODEL)
            && update.assignments().getFirst().value() instanceof Term.Text(String name)
        ? Optional.of(name)
        : Optional.empty();
  }

  /** Starts a statement, which may read the content types if no waiting rename would change it. */
  public <T> T start(Statement statement, Supplier<T> start) {
    return !names.isEmpty() && statement instanceof Query query && asksForAnotherModel(query)
        ? readingPast(start)
        : start.get();
  }

  /** Runs a read to which the waiting renames make no difference. */
  public <T> T readingPast(Supplier<T> read) {
    boolean outer = reading;
    reading = true;
    try {
      return read.get();
    } finally {
      reading = outer;
    }
  }

  boolean allowsRead() {
    return reading && !otherEdits;
  }

  private boolean asksForAnotherModel(Query query) {
    return query.from() instanceof Query.FromTable table
        && isContentTypes(table.name())
        && query.with().isEmpty()
        && query.unions().isEmpty()
        && !query.hasSubquery()
        && conjuncts(query.where())
            .anyMatch(term ->
                comparedWith(MODEL, term) instanceof Term.Text(String name)
                    && !names.contains(name));
  }

  private static Stream<Term> conjuncts(@Nullable Term condition) {
    return condition instanceof Term.Form form && form.kind() == Term.Form.Kind.AND
        ? form.operands().stream()
        : Stream.ofNullable(condition);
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
