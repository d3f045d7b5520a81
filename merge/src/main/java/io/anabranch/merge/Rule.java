package io.anabranch.merge;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An index or a check. The two merge alike: each has an id, a name, and a definition that no edit
 * changes.
 */
sealed interface Rule {
  long id();

  String name();

  Rule withName(String name);

  Rule map(UnaryOperator<Expr> change);

  /**
   * Returns the rule without its id, name and validity, or the limit that its release set, for
   * comparing.
   */
  Rule definition();

  /** Returns whether it is part of its table's definition, and not a statement of its own. */
  boolean isConstraint();

  String sql(Table table);

  /** Returns false for a check that is NOT VALID. */
  default boolean isValid() {
    return !(this instanceof OfCheck(Check check)) || check.isValid();
  }

  default Rule withValidity(boolean valid) {
    return this instanceof OfCheck(Check check) ? new OfCheck(check.withValidity(valid)) : this;
  }

  static List<Rule> allOf(Table table) {
    return Stream.<Rule>concat(
            table.indexes().stream().map(OfIndex::new), table.checks().stream().map(OfCheck::new))
        .toList();
  }

  /** Leaves out the checks that follow from a column's domain. */
  static List<Rule> declaredIn(Table table) {
    return allOf(table).stream()
        .filter(rule -> !(rule instanceof OfCheck(Check check)) || check.isOfTable())
        .toList();
  }

  /** Finds the same rule, by id, in another version of its table. */
  default Optional<Rule> in(Table table) {
    return allOf(table).stream()
        .filter(rule -> rule.getClass() == getClass() && rule.id() == id())
        .findFirst();
  }

  default String object(Table table) {
    return isConstraint() ? "constraint " + table.name() + "." + name() : "index " + name();
  }

  /** An index, or a unique constraint. */
  record OfIndex(Index index) implements Rule {
    @Override
    public long id() {
      return index.id().value();
    }

    @Override
    public String name() {
      return index.name();
    }

    @Override
    public Rule withName(String name) {
      return new OfIndex(index.withName(name));
    }

    @Override
    public Rule map(UnaryOperator<Expr> change) {
      return new OfIndex(index.map(change));
    }

    @Override
    public Rule definition() {
      return new OfIndex(
          new Index(
              new IndexId(0),
              "",
              index.parts().stream().map(Index.Part::withoutLimit).toList(),
              index.predicate(),
              index.unique(),
              index.constraint(),
              index.included()));
    }

    @Override
    public boolean isConstraint() {
      return index.constraint();
    }

    @Override
    public String sql(Table table) {
      return SqlPrinter.index(table, index);
    }
  }

  /** A check constraint. */
  record OfCheck(Check check) implements Rule {
    @Override
    public long id() {
      return check.id();
    }

    @Override
    public String name() {
      return check.name();
    }

    @Override
    public Rule withName(String name) {
      return new OfCheck(check.withName(name));
    }

    @Override
    public Rule map(UnaryOperator<Expr> change) {
      return new OfCheck(check.map(change));
    }

    @Override
    public Rule definition() {
      return new OfCheck(new Check(0, "", check.condition()));
    }

    @Override
    public boolean isConstraint() {
      return true;
    }

    @Override
    public String sql(Table table) {
      return SqlPrinter.check(table, check);
    }
  }
}
