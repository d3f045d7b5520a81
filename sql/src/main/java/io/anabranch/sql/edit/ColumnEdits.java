package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.KeptCasts;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SequenceOptions;
import io.anabranch.sql.syntax.TableAction;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one statement does to a table's columns, and to their values in the rows that exist. */
final class ColumnEdits {
  private static final int MAX_COLUMNS = 1600;

  private final SchemaDraft schema;
  private final TableDraft table;
  private final Backfill backfill;
  private final StoredExpressions expressions;
  private final Map<ColumnId, Expr> retyped = new HashMap<>();

  /** For each column that leaves a domain for another kind of type, the domain's base type. */
  private final Map<ColumnId, Type> domainBases = new HashMap<>();

  ColumnEdits(SchemaDraft schema, TableDraft table) {
    this.schema = schema;
    this.table = table;
    this.backfill = new Backfill(table, schema);
    this.expressions = new StoredExpressions(table, schema);
  }

  /** Returns false if IF NOT EXISTS found the column there. */
  boolean add(TableAction.AddColumn add) {
    Ddl.ColumnDefinition definition = add.column();
    if (!isFree(definition.name(), add.ifNotExists())) {
      return false;
    }
    // Nothing numbers the rows that exist, so any of them breaks the new column's NOT NULL.
    if (definition.identity() != null && add.using() != null) {
      throw SqlException.unsupported("USING on a serial or identity column");
    }
    declare(definition);
    define(definition, add.using());
    return true;
  }

  /** Adds a column without its expressions, which may name columns that come later. */
  void declare(Ddl.ColumnDefinition definition) {
    isFree(definition.name(), false);
    if (table.columns.size() >= MAX_COLUMNS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMNS + " columns");
    }
    Column column =
        typed(
            new Column(
                new ColumnId(schema.newId()),
                definition.name(),
                Type.UNKNOWN,
                definition.notNull(),
                null,
                null,
                definition.identity()),
            definition.type());
    requireCountable(column);
    table.columns.add(column);
    new DomainEdits(schema).enforce(table, column);
    applyOptions(column, definition.sequence());
  }

  /** Gives a column a type, or a domain with its base type and its NOT NULL. */
  private Column typed(Column column, TypeName name) {
    return Binder.domain(name, schema.types())
        .map(domain ->
            column
                .withType(domain.base())
                .withDomain(domain)
                .withNotNull(column.notNull() || domain.notNull()))
        .orElseGet(() -> column.withType(Binder.type(name, schema.types())).withDomain(null));
  }

  private @Nullable Expr defaultOf(Column column, @Nullable Term written) {
    return written == null && column.domain() != null
        ? column.domain().defaultValue()
        : expressions.defaultValue(written, column);
  }

  private void applyOptions(Column column, SequenceOptions options) {
    if (column.identity() == null) {
      return;
    }
    if (options.number(SequenceOptions.Option.MAXVALUE, column.largestCount())
        != column.largestCount()) {
      throw SqlException.unsupported("a MAXVALUE other than the type's");
    }
    if (options.name() != null
        && !options.name().name().equals(schema.sequenceNames().get(column.id()))) {
      new SequenceEdits(schema)
          .claim(new RelationName(table.namespace, options.name().name()), false);
      schema.noteKept(options.name().name());
      table.replace(column.withIdentity(column.identity().withSequence(options.name().name())));
    } else {
      new CounterNames(schema).keepIfNumbered(table, column);
    }
  }

  void addIdentity(TableAction.AddIdentity add) {
    Column old = table.column(add.column());
    Column column = onItsScale(old.withIdentity(add.identity()));
    requireCountable(column);
    String obstacle =
        !old.notNull()
            ? " must be declared NOT NULL before identity can be added"
            : isIdentity(old)
                ? " is already an identity column"
                : (old.identity() != null || old.defaultValue() != null || old.generated() != null)
                    ? " already has a default value"
                    : null;
    if (obstacle != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, table.describe(old.name()) + obstacle);
    }
    table.replace(column);
    applyOptions(column, add.sequence());
  }

  /** A column of production's keeps the scale that its counter has there. */
  private Column onItsScale(Column column) {
    return schema
        .inProduction(table)
        .flatMap(live -> live.findColumn(column.id()))
        .map(live -> column.withScale(live.scale()))
        .orElse(column);
  }

  /** Gives a declared column its default or generation expression, and its first values. */
  void define(Ddl.ColumnDefinition definition, @Nullable Term using) {
    Column column = table.column(definition.name());
    if (definition.generated() != null) {
      refuseUsing(using);
      Expr generated = expressions.generated(definition.generated(), column);
      table.replace(column.withGenerated(generated));
      table.lineage.generate(table.column(column.id()));
      return;
    }
    Expr defaultValue = defaultOf(column, definition.defaultValue());
    column = column.withDefault(defaultValue);
    table.replace(column);
    if (using != null) {
      backfill.fill(column, using);
    } else if (defaultValue != null && column.isCounted() && table.origin != null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "adding a column whose default draws from a sequence is not supported",
          "Nothing numbers the rows that exist.",
          "Add the column, and then set its default.");
    } else {
      backfill.fill(column, Retyping.valueOfDefault(column));
    }
    backfill.reveal(column);
  }

  void drop(TableAction.DropColumn drop) {
    table
        .findColumn(drop.column())
        .ifPresentOrElse(
            column -> remove(column, drop.cascade()),
            () -> schema.skipOrThrow(drop.ifExists(), table.noColumn(drop.column())));
  }

  private void remove(Column column, boolean cascade) {
    ColumnId id = column.id();
    new ShardKeys(schema, table).drop(column);
    for (Column dependent : table.generatedFrom(id)) {
      if (!cascade) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop column %s of table %s because other objects depend on it"
                .formatted(column.name(), table.name),
            "The generated column " + dependent.name() + " reads it.",
            "Use DROP ... CASCADE to drop the dependent objects too.");
      }
      schema.notice(
          "drop cascades to column %s of table %s".formatted(dependent.name(), table.name));
      remove(dependent, true);
    }
    if (table.isKey(id)) {
      table.primaryKey = null;
    }
    table.indexes.removeIf(index -> index.columns().contains(id));
    table.checks.removeIf(check -> Exprs.columns(check.condition()).contains(id));
    new ForeignKeyEdits(schema, table).columnDropped(column, cascade);
    table.columns.remove(column);
    new SequenceEdits(schema).dropOwnedBy(List.of(column), cascade);
  }

  void rename(TableAction.RenameColumn rename) {
    Column column = table.column(rename.column());
    isFree(rename.newName(), false);
    new CounterNames(schema).keep(table, List.of(column));
    table.replace(table.column(column.id()).withName(rename.newName()));
  }

  void setType(TableAction.SetType set) {
    Column old = table.column(set.column());
    Column column = typed(old, set.type());
    Domain left = old.domain();
    if (left != null
        && !left.equals(column.domain())
        && (left.notNull() || left.defaultValue() != null)) {
      throw SqlException.unsupported(
          "changing the type of a column whose domain has a default or NOT NULL");
    }
    retyped.put(column.id(), column.reference());
    if (!backfill.canRead(old)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"" + column.name() + "\" twice");
    }
    if (old.generated() != null) {
      refuseUsing(set.using());
    }
    requireCountable(column);
    Expr conversion = backfill.conversion(old, column, set.using());
    if (old.generated() == null) {
      backfill.fill(column, conversion);
    }
    boolean widens = Conversions.isWidening(conversion, old.id());
    new ShardKeys(schema, table).requireSameShards(old, column.type(), widens);
    if (left != null && changesKind(old.type().scalar(), column.type().scalar())) {
      domainBases.put(column.id(), old.type().unlimited());
    }
    Expr defaultValue = Retyping.defaultOf(old, column.type());
    // PostgreSQL refuses even a widening here, which would make the order of two edits matter.
    if (!widens && !table.generatedFrom(old.id()).isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of a column used by a generated column",
          "Column \"" + old.name() + "\" can only be widened.",
          null);
    }
    table.replace(
        column.withDefault(
            defaultValue == null && old.generated() == null
                ? defaultOf(column, null)
                : defaultValue));
    new DomainEdits(schema).enforce(table, column);
  }

  private static boolean changesKind(Type from, Type to) {
    return from.kind() != to.kind() && !Conversions.widens(from, to);
  }

  /** Types again the expressions that read the columns whose types this statement changed. */
  void followNewTypes() {
    DomainEdits.requireSameRules(table, retyped, domainBases);
    table.indexes.replaceAll(index ->
        index.map(expr ->
            StoredExpressions.requireImmutable(
                KeptCasts.follow(expr, retyped), "index expression")));
    table.checks.replaceAll(
        check -> check.isOfTable() ? expressions.retyped(check, retyped) : check);
    for (Column column : List.copyOf(table.columns)) {
      if (column.generated() != null
          && (retyped.containsKey(column.id())
              || !Collections.disjoint(Exprs.columns(column.generated()), retyped.keySet()))) {
        Expr generated = Retyping.rebindAssigned(column.generated(), retyped, column);
        // PostgreSQL allows it, and is left with a column that CREATE TABLE would refuse.
        if (!StoredExpressions.isImmutable(generated)) {
          throw SqlException.unsupported(
              "a new type that makes generated column \""
                  + column.name()
                  + "\" depend on the session's settings");
        }
        table.replace(column.withGenerated(generated));
        table.lineage.generate(table.column(column.id()));
      }
    }
  }

  void setNotNull(TableAction.SetNotNull set) {
    Column column = table.column(set.column());
    if (!set.notNull() && table.isKey(column.id())) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + column.name() + "\" is in a primary key");
    }
    if (!set.notNull()) {
      refuseIdentity(column);
    }
    table.replace(
        column.withNotNull(
            set.notNull() || (column.domain() != null && column.domain().notNull())));
  }

  /** A serial column's counter is its default, so a new default ends it. */
  void setDefault(TableAction.SetDefault set) {
    Column column = table.column(set.column());
    refuseIdentity(column);
    if (column.generated() != null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, table.describe(column.name()) + " is a generated column");
    }
    table.replace(column.withIdentity(null).withDefault(defaultOf(column, set.value())));
  }

  void dropExpression(TableAction.DropExpression drop) {
    Column column = table.column(drop.column());
    if (column.generated() == null) {
      lacks(column, "a stored generated column", drop.ifExists());
    } else {
      table.replace(column.withGenerated(null).withDefault(defaultOf(column, null)));
    }
  }

  void dropIdentity(TableAction.DropIdentity drop) {
    Column column = table.column(drop.column());
    if (isIdentity(column)) {
      table.replace(onItsScale(column.withIdentity(null)));
    } else {
      lacks(column, "an identity column", drop.ifExists());
    }
  }

  private void lacks(Column column, String kind, boolean ifExists) {
    schema.skipOrThrow(
        ifExists,
        new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            table.describe(column.name()) + " is not " + kind));
  }

  private boolean isFree(String name, boolean ifNotExists) {
    boolean taken = table.findColumn(name).isPresent();
    if (taken) {
      schema.skipOrThrow(
          ifNotExists,
          new SqlException(SqlState.DUPLICATE_COLUMN, table.describe(name) + " already exists"));
    }
    return !taken;
  }

  private void refuseIdentity(Column column) {
    if (isIdentity(column)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, table.describe(column.name()) + " is an identity column");
    }
  }

  private static boolean isIdentity(Column column) {
    return column.identity() != null && column.identity().kind() != Column.Identity.Kind.SERIAL;
  }

  private static void requireCountable(Column column) {
    if (column.identity() != null && (!column.type().isInteger() || column.domain() != null)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
  }

  private static void refuseUsing(@Nullable Term using) {
    if (using != null) {
      throw SqlException.unsupported("USING on a generated column");
    }
  }
}
