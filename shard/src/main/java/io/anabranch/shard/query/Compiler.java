package io.anabranch.shard.query;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.CompiledPool;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.shard.keys.Links;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compiles plans and tables' rules, and keeps the recent ones. It is for one thread. */
public final class Compiler {
  private static final long HEAP_PER_PART = 1 << 10;
  private static final long HEAP_PER_ENCODED_BYTE = 10;
  private static final long HEAP_PER_FIELD = 8;
  private static final int LARGE_PLAN_BYTES = 64 << 10;

  /**
   * A statement goes to many shards of a node at once, and its compiled plan is ten times its
   * bytes. So they share one copy of a large one, by its hash, for as long as any of them uses it.
   */
  private static final Map<HashCode, Plan.Definition> LARGE_DEFINITIONS =
      CacheBuilder.newBuilder().weakValues().<HashCode, Plan.Definition>build().asMap();

  private static final Map<LargeKey, CompiledPlan> LARGE_PLANS =
      CacheBuilder.newBuilder().weakValues().<LargeKey, CompiledPlan>build().asMap();

  /** A plan, which is compiled unless it concerns no table. */
  public sealed interface Compiled {}

  /** A plan on a table. */
  public record OnTable(CompiledPlan plan, TableRules rules) implements Compiled {}

  /** Several reads, with the plan of each. */
  public record Linked(
      List<Type> parameterTypes, List<Type> resultTypes, List<CompiledLink> links, Brevity brevity)
      implements Compiled {}

  /** A plan that takes advisory locks. */
  public record Advisory(Operation.Advisory operation) implements Compiled {}

  private record PlanKey(DatabaseId database, long schemaVersion, Bytes plan) {}

  private record LargeKey(HashCode plan, Table table) {}

  private record TableKey(DatabaseId database, long schemaVersion, TableId table) {}

  private final CompiledPool.Cache<PlanKey, Compiled> plans = CompiledPool.PROCESS.newCache();
  private final CompiledPool.Cache<TableKey, TableRules> tables = CompiledPool.PROCESS.newCache();

  public Compiled compile(DatabaseId database, Schema schema, Bytes plan) {
    var key = new PlanKey(database, schema.version(), plan);
    Compiled compiled = plans.get(key);
    if (compiled == null) {
      compiled = compileAnew(database, schema, plan);
      // A plan keeps its table's rules alive, also once they have left their own cache.
      long rules =
          switch (compiled) {
            case OnTable onTable -> heapOf(onTable.rules());
            case Linked linked ->
                linked.links().stream().mapToLong(link -> heapOf(link.read().rules())).sum();
            default -> 0;
          };
      plans.put(key, compiled, HEAP_PER_PART + HEAP_PER_ENCODED_BYTE * plan.length() + rules);
    }
    return compiled;
  }

  public TableRules rules(DatabaseId database, Schema schema, TableId table) {
    var key = new TableKey(database, schema.version(), table);
    TableRules rules = tables.get(key);
    if (rules == null) {
      Table found =
          schema.tables().stream()
              .filter(candidate -> candidate.id().equals(table))
              .findFirst()
              .orElseThrow(() ->
                  new SqlException(
                      SqlState.UNDEFINED_TABLE,
                      "the table does not exist in schema version " + schema.version()));
      rules = new TableRules(found, Links.of(schema, table));
      tables.put(key, rules, heapOf(rules));
    }
    return rules;
  }

  /** Returns about how much heap a table's rules take. Each index has its own view of a row. */
  private static long heapOf(TableRules rules) {
    Table table = rules.table();
    return (1 + table.indexes().size() + 2L * rules.links().all().size())
            * (HEAP_PER_PART + HEAP_PER_FIELD * table.columns().size())
        + HEAP_PER_ENCODED_BYTE * Wire.encode(Table.class, table).length();
  }

  private Compiled compileAnew(DatabaseId database, Schema schema, Bytes plan) {
    HashCode hash =
        plan.length() < LARGE_PLAN_BYTES ? null : Hashing.sha256().hashBytes(plan.array());
    Plan.Definition definition =
        hash == null
            ? Wire.decode(Plan.Definition.class, plan)
            : LARGE_DEFINITIONS.computeIfAbsent(
                hash, _ -> Wire.decode(Plan.Definition.class, plan));
    if (definition.operation() instanceof Operation.Advisory advisory) {
      return new Advisory(advisory);
    }
    if (definition.operation() instanceof Operation.Linked linked) {
      return new Linked(
          definition.parameterTypes(),
          linked.resultTypes(),
          linked.links().stream()
              .map(link -> new CompiledLink(link, (OnTable) compile(database, schema, link.plan())))
              .toList(),
          new Brevity());
    }
    TableRules rules =
        rules(database, schema, Objects.requireNonNull(definition.operation().table()));
    return new OnTable(
        hash == null
            ? new CompiledPlan(definition, rules)
            : LARGE_PLANS.computeIfAbsent(
                new LargeKey(hash, rules.table()), _ -> new CompiledPlan(definition, rules)),
        rules);
  }
}
