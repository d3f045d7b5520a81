package io.anabranch.gateway.introspect;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Migration;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.sql.edit.DefaultNames;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.RelationName;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The functions that draw from a sequence or move it on, be it named or a column's. */
final class SequenceFunctions {
  /** The key under which a statement keeps a counter that it has looked up. */
  private record Named(String text) {}

  private SequenceFunctions() {}

  static long next(SystemFunction.Call call) {
    call.session().work().requireWritable("nextval()");
    return call.session().draws().next(toMove(call));
  }

  static long current(SystemFunction.Call call) {
    return call.session().draws().current(counter(call), name(call).name());
  }

  static long last(SystemFunction.Call call) {
    return call.session().draws().last(call.catalog().schema());
  }

  static @Nullable Long set(SystemFunction.Call call) {
    if (call.arguments().contains(null)) {
      return null;
    }
    call.session().work().requireWritable("setval()");
    Migration.refuseSetval(call.session());
    call.session().draws().skipTo(toMove(call), call.number(1), !call.arguments().contains(false));
    return call.number(1);
  }

  /** Returns the name of the sequence that a column owns. */
  static Optional<String> ownedBy(Column column, Schema schema) {
    return Optional.ofNullable(DefaultNames.sequences(schema).get(column.id()))
        .or(() ->
            schema.all(Sequence.class).stream()
                .filter(sequence -> column.id().equals(sequence.owner()))
                .map(Sequence::name)
                .findFirst());
  }

  private static RelationName name(SystemFunction.Call call) {
    return call.isOid(0)
        ? call.catalog()
            .relation(Long.parseLong(call.text(0)))
            .map(found -> new RelationName(found.namespace(), found.name()))
            .orElseThrow(() -> SystemFunctions.missingRelation(call))
        : Parser.parseRelation(call.text(0), call.session().databaseName());
  }

  private static Counter toMove(SystemFunction.Call call) {
    Counter counter = counter(call);
    var _ =
        call.execution()
            .valueOnce(
                counter,
                () -> {
                  call.session().draws().requireUnlocked(counter);
                  return null;
                });
    return counter;
  }

  private static Counter counter(SystemFunction.Call call) {
    return call.execution()
        .once(
            new Named(call.text(0)),
            Counter.class,
            () ->
                call.session()
                    .draws()
                    .newest(
                        find(name(call), call.session().databaseId(), call.catalog().schema()),
                        false));
  }

  private static Counter find(RelationName name, DatabaseId database, Schema schema) {
    return schema
        .find(Sequence.class, name.name())
        .filter(sequence -> Objects.equals(sequence.namespace(), name.namespace()))
        .map(sequence -> Counter.of(database, sequence, schema))
        .or(() -> columnOf(name, schema).map(column -> Counter.of(database, column)))
        .orElseThrow(() ->
            schema.findTable(name.name()).filter(name::standsFor).isPresent()
                ? new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a sequence")
                : new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  private static Optional<Column> columnOf(RelationName name, Schema schema) {
    Map<ColumnId, String> names = DefaultNames.sequences(schema);
    return schema.tables().stream()
        .filter(table -> Objects.equals(table.namespace(), name.namespace()))
        .flatMap(table -> table.columns().stream())
        .filter(column -> name.name().equals(names.get(column.id())))
        .findFirst();
  }
}
