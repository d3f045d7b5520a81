package io.anabranch.shard.state;

import io.anabranch.model.change.DefinitionChange;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.shard.state.ShardState.CounterKey;
import io.anabranch.store.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The counters of sequences and of serial and identity columns, each named by its id. */
record CounterApplier(ShardState state) {
  /** Returns the first of a run of values that nobody else gets. An empty run just moves on. */
  long lease(Batch batch, ShardRequests.Lease lease) {
    CounterKey key = state.counterKey(lease.database(), lease.counterId());
    long first = Math.max(lease.floor(), state.counter(key));
    if (lease.count() < 0 || first > Long.MAX_VALUE - lease.count()) {
      return Applier.EXHAUSTED;
    }
    state.counters().put(batch, key, first + lease.count());
    return first;
  }

  void raise(Batch batch, ShardCommand.RaiseCounters raise) {
    raise
        .values()
        .forEach(
            (key, value) -> state.counters().put(batch, key, Math.max(value, state.counter(key))));
    if (raise.comparedInTerm() > state.countersComparedInTerm()) {
      state.setCountersComparedInTerm(batch, raise.comparedInTerm());
    }
  }

  /**
   * A rebase gives production's ids to the columns of a table that both sides created. From the
   * start of that switch both ids name one counter, since gateways learn of the swap one by one.
   */
  void follow(Batch batch, DatabaseId database, SchemaChange change) {
    followSequences(batch, database, change);
    // A switch that was logged without lineages must still do just what it did then.
    if (change.lineages() == null) {
      return;
    }
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered(Table before, Table after, RowMapping rows)
          && !before.id().equals(after.id())) {
        rows.valuesById()
            .forEach((column, value) -> {
              if (after.column(column).identity() != null && value instanceof Expr.ColumnRef old) {
                alias(batch, database, column.value(), old.column().value());
              }
            });
      }
    }
  }

  /** So it does to a sequence that both sides created. */
  private void followSequences(Batch batch, DatabaseId database, SchemaChange change) {
    if (database.equals(DatabaseId.PRODUCTION)) {
      return;
    }
    Map<String, Long> dropped = new HashMap<>();
    for (DefinitionChange each : change.definitions()) {
      if (each.before() instanceof Sequence old && each.after() == null) {
        dropped.put(old.name(), old.id());
      }
    }
    for (DefinitionChange each : change.definitions()) {
      if (each.after() instanceof Sequence made
          && each.before() == null
          && dropped.containsKey(made.name())) {
        long old = dropped.get(made.name());
        alias(batch, database, made.id(), old);
        alias(batch, database, Sequence.idOfHighest(made.id()), Sequence.idOfHighest(old));
      }
    }
  }

  private void alias(Batch batch, DatabaseId database, long newId, long oldId) {
    state
        .counterAliases()
        .put(batch, new CounterKey(database, newId), state.counterKey(database, oldId));
  }

  void purge(Batch batch, DatabaseId database) {
    for (MetaTable<CounterKey, ?> table : List.of(state.counters(), state.counterAliases())) {
      table.all().keySet().stream()
          .filter(key -> key.database().equals(database))
          .toList()
          .forEach(key -> table.remove(batch, key));
    }
  }
}
