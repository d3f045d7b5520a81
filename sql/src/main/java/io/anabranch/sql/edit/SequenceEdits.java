package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SequenceOptions;
import io.anabranch.sql.syntax.SequenceOptions.Option;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Edits to sequences.
 *
 * <p>The counter of a serial or identity column has a sequence's name too, but follows its column's
 * type by itself, where in PostgreSQL that takes a second statement. So such a statement is
 * accepted if it asks for what is so already.
 */
record SequenceEdits(SchemaDraft schema) {
  void create(Ddl.CreateSequence create) {
    RelationName name = create.name();
    schema.requireNamespace(name);
    if (claim(name, create.ifNotExists())) {
      long minimum = create.options().number(Option.MINVALUE, 1);
      Sequence.Range range =
          range(
              new Sequence.Range(Type.BIGINT, minimum, 1, minimum, Long.MAX_VALUE),
              create.options());
      put(
          new Sequence(schema.newId(), name.namespace(), name.name(), range, range.start(), null),
          create.options());
    }
  }

  /** Returns whether a name is free, also among those of columns' counters. */
  boolean claim(RelationName name, boolean ifNotExists) {
    if (columnOf(name).isEmpty()) {
      return schema.claim(name.namespace(), name.name(), ifNotExists);
    }
    schema.skipOrThrow(
        ifNotExists,
        new SqlException(
            SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists"));
    return false;
  }

  void alter(Ddl.AlterSequence alter) {
    SequenceOptions options = alter.options();
    Column counted = columnOf(alter.name()).orElse(null);
    if (counted == null) {
      find(alter.name(), alter.ifExists())
          .ifPresent(old -> put(old.withValues(range(old.range(), options), old.floor()), options));
    } else if (options.type() == null || !options.numbers().isEmpty() || options.owner() != null) {
      throw ofColumn("altering");
    } else if (!counted.type().equals(Binder.type(options.type(), schema.types()))) {
      throw SqlException.unsupported("a sequence of another type than its column");
    }
  }

  private void put(Sequence sequence, SequenceOptions options) {
    Sequence result =
        options.owner() == null ? sequence : sequence.withOwner(owner(options.owner(), sequence));
    if (options.numbers().containsKey(Option.RESTART)) {
      long floor = options.number(Option.RESTART, sequence.range().start());
      requireWithin("RESTART", floor, sequence.range());
      if (floor <= sequence.floor()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "taking a sequence back is not supported",
            "A sequence never gives a value twice.",
            "Drop it and create it again.");
      }
      schema.notice(
          "sequence \"%s\" moves on to %d, unless it is past that already"
              .formatted(sequence.name(), floor));
      result = result.withValues(sequence.range(), floor);
    }
    requireAtMostMaximum("RESTART", result.floor(), result.range());
    schema.put(result);
  }

  private @Nullable ColumnId owner(List<String> name, Sequence sequence) {
    if (name.isEmpty()) {
      return null;
    }
    TableDraft table =
        schema.tableToRead(
            new RelationName(name.size() == 3 ? name.getFirst() : null, name.get(name.size() - 2)));
    if (!Objects.equals(table.namespace, sequence.namespace())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must be in same schema as table it is linked to");
    }
    return table.column(name.getLast()).id();
  }

  private static Sequence.Range range(Sequence.Range old, SequenceOptions options) {
    Type type = options.type() == null ? old.type() : Binder.type(options.type());
    require(type.isInteger(), "sequence type must be smallint, integer, or bigint");
    long largest = Sequence.largest(type);
    var range =
        new Sequence.Range(
            type,
            options.number(Option.START, old.start()),
            options.number(Option.INCREMENT, old.increment()),
            options.number(Option.MINVALUE, 1, old.minimum()),
            options.number(
                Option.MAXVALUE,
                largest,
                old.maximum() == Sequence.largest(old.type()) ? largest : old.maximum()));
    if (range.increment() < 0 || range.minimum() < 0) {
      throw SqlException.unsupported("a sequence that counts down or has negative values");
    }
    require(range.increment() > 0, "INCREMENT must not be zero");
    require(options.number(Option.CACHE, 1) > 0, "CACHE must be greater than zero");
    require(
        range.maximum() <= largest,
        "MAXVALUE (%d) is out of range for sequence data type %s".formatted(range.maximum(), type));
    require(
        range.minimum() < range.maximum(),
        "MINVALUE (%d) must be less than MAXVALUE (%d)"
            .formatted(range.minimum(), range.maximum()));
    requireWithin("START", range.start(), range);
    return range;
  }

  private static void requireWithin(String option, long value, Sequence.Range range) {
    require(
        value >= range.minimum(),
        "%s value (%d) cannot be less than MINVALUE (%d)"
            .formatted(option, value, range.minimum()));
    requireAtMostMaximum(option, value, range);
  }

  private static void requireAtMostMaximum(String option, long value, Sequence.Range range) {
    require(
        value <= range.maximum(),
        "%s value (%d) cannot be greater than MAXVALUE (%d)"
            .formatted(option, value, range.maximum()));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }

  void rename(Ddl.RenameSequence rename) {
    var newName = new RelationName(rename.name().schema(), rename.newName());
    Column counted = columnOf(rename.name()).orElse(null);
    if (counted != null) {
      new CounterNames(schema).rename(counted, newName);
    } else if (schema.isRelation(rename.name()) || columnOf(newName).isEmpty()) {
      find(rename.name(), rename.ifExists()).ifPresent(old -> rename(old, newName));
    }
  }

  private void rename(Sequence old, RelationName name) {
    claim(name, false);
    Sequence renamed = old.withName(name.name());
    schema.put(renamed);
    forEachUser(
        old,
        (table, column) ->
            table.replace(
                column.withDefault(
                    SequenceCalls.replace(
                        Objects.requireNonNull(column.defaultValue()),
                        call ->
                            call.equals(SequenceCalls.of(old))
                                ? SequenceCalls.of(renamed)
                                : call))));
  }

  void drop(Ddl.DropSequence drop) {
    for (RelationName name : drop.names().stream().distinct().toList()) {
      if (columnOf(name).isPresent()) {
        throw ofColumn("dropping");
      }
      schema
          .definition(SchemaObject.Kind.SEQUENCE, name, drop.ifExists() || isNamedAfterColumn(name))
          .ifPresent(found -> drop((Sequence) found, drop.cascade()));
    }
  }

  /** A serial column's counter ends with its default, where PostgreSQL's waits to be dropped. */
  private boolean isNamedAfterColumn(RelationName sequence) {
    return !schema.isRelation(sequence)
        && schema.tables().stream()
            .filter(table -> Objects.equals(table.namespace, sequence.namespace()))
            .flatMap(table ->
                table.columns.stream()
                    .map(column -> DefaultNames.plainSequence(table.name, column)))
            .anyMatch(sequence.name()::equals);
  }

  private void drop(Sequence sequence, boolean cascade) {
    forEachUser(
        sequence,
        (table, column) -> {
          String user =
              "default value for column %s of table %s".formatted(column.name(), table.name);
          if (!cascade) {
            throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop sequence " + sequence.name() + " because other objects depend on it",
                user + " depends on sequence " + sequence.name(),
                "Use DROP ... CASCADE to drop the dependent objects too.");
          }
          schema.notice("drop cascades to " + user);
          table.replace(column.withDefault(null));
        });
    schema.definitions().remove(sequence.id());
  }

  /** Drops the sequences of columns that have been dropped. */
  void dropOwnedBy(List<Column> columns, boolean cascade) {
    for (Definition definition : List.copyOf(schema.definitions().values())) {
      if (definition instanceof Sequence sequence
          && columns.stream().anyMatch(column -> column.id().equals(sequence.owner()))) {
        drop(sequence, cascade);
      }
    }
  }

  /** Returns the sequence that a default names. */
  Sequence toDrawFrom(RelationName name) {
    if (columnOf(name).isPresent()) {
      throw ofColumn("a default that names");
    }
    return find(name, false).orElseThrow();
  }

  private void forEachUser(Sequence sequence, BiConsumer<TableDraft, Column> action) {
    for (TableDraft table : schema.tables()) {
      for (Column column : List.copyOf(table.columns)) {
        if (SequenceCalls.usedBy(column).anyMatch(sequence.name()::equals)) {
          action.accept(table, column);
        }
      }
    }
  }

  private Optional<Sequence> find(RelationName name, boolean ifExists) {
    if (schema.isRelation(name)) {
      return schema
          .definition(SchemaObject.Kind.SEQUENCE, name, ifExists)
          .map(Sequence.class::cast);
    }
    schema.skipOrThrow(
        ifExists,
        new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
    return Optional.empty();
  }

  /** Finds the serial or identity column whose counter has the name. */
  Optional<Column> columnOf(RelationName sequence) {
    Map<ColumnId, String> names = schema.sequenceNames();
    return schema.counters().stream()
        .filter(counter -> Objects.equals(counter.namespace(), sequence.namespace()))
        .map(DefaultNames.Counter::column)
        .filter(column -> sequence.name().equals(names.get(column.id())))
        .findFirst();
  }

  private static SqlException ofColumn(String verb) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        verb + " the sequence of a serial or identity column is not supported",
        null,
        "setval moves it on. For anything else, make a sequence with CREATE SEQUENCE.");
  }
}
