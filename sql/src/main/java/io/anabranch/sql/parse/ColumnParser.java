package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.SequenceOptions;
import io.anabranch.sql.syntax.TableAction;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one column's definition, or one constraint of a table. */
final class ColumnParser {
  private static final Map<String, String> SERIAL_TYPES =
      Map.of(
          "smallserial",
          "int2",
          "serial2",
          "int2",
          "serial",
          "int4",
          "serial4",
          "int4",
          "bigserial",
          "int8",
          "serial8",
          "int8");

  private final Tokens in;
  private final TermParser terms;
  private final List<Ddl.Constraint> constraints;
  private @Nullable Boolean notNull;
  private @Nullable Term defaultValue;
  private @Nullable Term generated;
  private Column.@Nullable Identity identity;
  private SequenceOptions sequence = SequenceOptions.NONE;

  /** Makes a parser that adds the constraints it reads to the list. */
  ColumnParser(Tokens in, List<Ddl.Constraint> constraints) {
    this.in = in;
    this.terms = new TermParser(in);
    this.constraints = constraints;
  }

  boolean atTableConstraint() {
    return in.atAny("constraint", "primary", "unique", "check", "foreign")
        || in.at("exclude", "(")
        || in.at("exclude", "using");
  }

  /** Reads a constraint of CREATE TABLE, where NOT VALID means nothing. */
  Ddl.Constraint tableConstraint() {
    Ddl.Constraint constraint = namedConstraint();
    notValid(constraint);
    return constraint;
  }

  /** Reads a constraint of ALTER TABLE. */
  Ddl.Constraint addedConstraint() {
    Ddl.Constraint constraint = namedConstraint();
    boolean marked = notValid(constraint);
    return switch (constraint) {
      case Ddl.CheckCondition check when marked ->
          new Ddl.CheckCondition(check.name(), check.condition(), false);
      case Ddl.References key when marked -> key.notValid();
      default -> constraint;
    };
  }

  private boolean notValid(Ddl.Constraint constraint) {
    boolean marked = in.accept("not", "valid");
    if (marked && (constraint instanceof Ddl.PrimaryKey || constraint instanceof Ddl.Unique)) {
      throw SqlException.unsupported("NOT VALID on a primary key or unique constraint");
    }
    in.refuse("NO INHERIT");
    return marked;
  }

  private Ddl.Constraint namedConstraint() {
    String name = in.accept("constraint") ? in.name() : null;
    if (in.accept("foreign", "key")) {
      return new ReferenceParser(in).references(name, in.parenthesizedList(in::name));
    }
    return constraint(
        name,
        () -> {
          in.refuse("USING INDEX");
          return in.parenthesizedList(in::name);
        });
  }

  Ddl.ColumnDefinition column() {
    return column(in.name());
  }

  /** Reads what follows ADD GENERATED. */
  TableAction addedIdentity(String column) {
    generated(column);
    in.require(identity != null);
    return new TableAction.AddIdentity(column, Objects.requireNonNull(identity), sequence);
  }

  /** Reads a definition after its name. */
  Ddl.ColumnDefinition column(String name) {
    TypeName type = new TypeParser(in).type();
    String counted = SERIAL_TYPES.get(type.name());
    if (counted != null) {
      type = new TypeName(counted, type.modifiers(), type.array());
      setIdentity(new Column.Identity(Column.Identity.Kind.SERIAL, 1, 1), name);
    }
    while (in.at(Token.Kind.WORD) && !in.at("using")) {
      attribute(name);
    }
    return new Ddl.ColumnDefinition(
        name, type, Boolean.TRUE.equals(notNull), defaultValue, generated, identity, sequence);
  }

  /** Reads COLLATE, if it is there and asks for the order by bytes that all text has. */
  static void skipByteCollation(Tokens in) {
    if (in.accept("collate")) {
      Term.Collate.requireByteOrder(in.relation().name());
    }
  }

  /** Reads NULLS [NOT] DISTINCT, if it is there. */
  static boolean nullsDistinct(Tokens in) {
    return in.accept("nulls", "distinct") || !in.accept("nulls", "not", "distinct");
  }

  /** Reads INCLUDE, if it is there. */
  static List<String> included(Tokens in) {
    return in.accept("include") ? in.parenthesizedList(in::name) : List.of();
  }

  private void attribute(String column) {
    in.refuse("COMPRESSION", "STORAGE");
    String name = in.accept("constraint") ? in.name() : null;
    if (in.at("collate")) {
      skipByteCollation(in);
    } else if (in.accept("not", "null")) {
      setNotNull(true, column);
    } else if (in.accept("null")) {
      setNotNull(false, column);
    } else if (in.accept("default")) {
      requireNoValueYet(column);
      defaultValue = terms.operand();
    } else if (in.accept("generated")) {
      generated(column);
    } else if (in.at("references")) {
      constraints.add(new ReferenceParser(in).references(name, List.of(column)));
    } else {
      constraints.add(constraint(name, () -> List.of(column)));
    }
  }

  private Ddl.Constraint constraint(@Nullable String name, Supplier<List<String>> columns) {

    in.refuse("EXCLUDE");
    Ddl.Constraint constraint;
    if (in.accept("primary", "key")) {
      constraint = new Ddl.PrimaryKey(name, columns.get());
    } else if (in.accept("unique")) {
      boolean nullsDistinct = nullsDistinct(in);
      constraint = new Ddl.Unique(name, columns.get(), included(in), nullsDistinct);
    } else {
      in.expect("check");
      constraint = new Ddl.CheckCondition(name, in.parenthesized(terms::term), true);
    }
    StorageParameters.skip(in);
    in.accept("not", "deferrable");
    in.accept("initially", "immediate");
    in.refuse("DEFERRABLE", "INITIALLY DEFERRED", "NO INHERIT", "INCLUDE", "USING INDEX");

    return constraint;
  }

  private void generated(String column) {
    boolean always = in.accept("always");
    if (!always) {
      in.expect("by", "default");
    }
    in.expect("as");
    if (in.accept("identity")) {
      setIdentity(
          counter(always ? Column.Identity.Kind.ALWAYS : Column.Identity.Kind.BY_DEFAULT), column);
      return;
    }
    in.require(always);
    requireNoValueYet(column);
    generated = in.parenthesized(terms::term);
    in.refuse("VIRTUAL");
    in.expect("stored");
  }

  private Column.Identity counter(Column.Identity.Kind kind) {
    sequence = new SequenceParser(in).ofIdentity();
    if (sequence.number(SequenceOptions.Option.MINVALUE, 1) != 1) {
      throw SqlException.unsupported("MINVALUE other than 1");
    }
    long start = sequence.number(SequenceOptions.Option.START, 1);
    long increment = sequence.number(SequenceOptions.Option.INCREMENT, 1);
    if (increment < 0) {
      throw SqlException.unsupported("an identity that counts down");
    }
    if (increment == 0 || start < 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "START and INCREMENT must be at least 1");
    }
    return new Column.Identity(kind, start, increment);
  }

  private void setIdentity(Column.Identity counter, String column) {
    requireNoValueYet(column);
    setNotNull(true, column);
    identity = counter;
  }

  private void setNotNull(boolean required, String column) {
    if (notNull != null && notNull != required) {
      throw Tokens.syntaxError(
          "conflicting NULL/NOT NULL declarations for column \"" + column + "\"");
    }
    notNull = required;
  }

  private void requireNoValueYet(String column) {
    if (defaultValue != null || generated != null || identity != null) {
      throw Tokens.syntaxError(
          "more than one default, identity or generation expression specified for column \""
              + column
              + "\"");
    }
  }
}
