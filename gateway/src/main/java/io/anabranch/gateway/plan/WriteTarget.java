package io.anabranch.gateway.plan;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Access;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.TableId;
import io.anabranch.query.access.AccessChooser;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.bind.Binding;
import io.anabranch.query.bind.FromClause;
import io.anabranch.query.bind.Names;
import io.anabranch.query.bind.Outputs;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The table that a statement writes, in a scope with whatever it is joined to. */
final class WriteTarget {
  private final Planning planning;
  private final Write.OfTable write;
  private final Names names;
  private final FromClause from;
  private final StoredRow row;

  WriteTarget(Planning planning, Write.OfTable write, Query.@Nullable Source others, Names outer) {
    this.planning = planning;
    this.write = write;
    this.names = outer.inner();
    this.from =
        new FromClause(planning.table(write.table().name()), write.table().alias(), others, names);
    this.row = from.table(write.table().alias());
  }

  Names names() {
    return names;
  }

  FromClause from() {
    return from;
  }

  StoredRow row() {
    return row;
  }

  /**
   * Binds RETURNING, whose subqueries must not see the write, and the clauses that PostgreSQL binds
   * after it.
   */
  Outputs returning(List<Query.Output> written, Runnable laterClauses) {
    Binding binding = planning.binding();
    Set<TableId> earlier = binding.written();
    return binding.afterWritesTo(
        Sets.union(earlier, planning.changedBy(write)),
        () ->
            new Outputs(
                written,
                names,
                names.binder(),
                List.of(),
                () ->
                    binding.afterWritesTo(
                        earlier,
                        () -> {
                          laterClauses.run();
                          return earlier;
                        })));
  }

  /** Returns whether each shard can find its rows, and compute these values for them, by itself. */
  boolean isForShards(List<Expr> values) {
    // What a shard is sent is computed beforehand, even if it then finds no row.
    return from.isForShards(values) && values.stream().noneMatch(planning.slots()::hasEffect);
  }

  /** Returns the tables that the statement may write. */
  Set<TableId> changed() {
    return planning.changedBy(write);
  }

  Access access() {
    var access =
        new Access(
            new AccessChooser(row.table(), from.conditions().stream().map(this::onShard).toList())
                .choose(List.of(), false));
    planning.shards().noteLocking(access);
    return access;
  }

  Expr onShard(Expr expr) {
    return planning.placer().onShard(expr, row);
  }

  /** Returns a part of an INSERT as its shard computes it, or refuses what only a gateway could. */
  Expr onInsertingShard(Expr written, LateEffects late) {
    Expr expr = late.deferredIn(written);
    ParameterSlots slots = planning.slots();
    if (slots.hasEffect(expr) || !slots.isPortable(expr, List.copyOf(slots.reads(List.of(expr))))) {
      throw SqlException.unsupported(
          "a subquery or a system function for each row, in ON CONFLICT or in the RETURNING of an INSERT,");
    }
    return onShard(expr);
  }
}
