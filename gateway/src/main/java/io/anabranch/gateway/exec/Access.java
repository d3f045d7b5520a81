package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.access.KeySpan;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the rows that may meet a condition are found: by which key, in which of its ranges, on which
 * shards.
 */
public final class Access {
  private final Table table;
  private final @Nullable Index index;
  private final List<KeySpan> spans;
  private final AccessPath path;
  private final KeyCodec codec;
  private final Type shardKeyType;
  private final boolean byFullKey;
  private final List<Access> rivals;

  public Access(AccessPath path) {
    this.path = path;
    this.rivals = path.rivals().stream().map(Access::new).toList();
    this.table = path.table();
    this.index = path.index();
    this.spans = path.spans();
    this.codec = index == null ? KeyCodec.forKey(table.layout()) : KeyCodec.forIndex(index.parts());
    this.shardKeyType = table.column(table.shardKey()).type();
    this.byFullKey =
        index == null
            && spans.stream()
                .allMatch(span -> span.prefix().size() == table.primaryKey().columns().size());
  }

  public AccessPath path() {
    return path;
  }

  public TableId tableId() {
    return table.id();
  }

  public boolean isOrdered() {
    return path.direction() != AccessPath.Direction.UNORDERED;
  }

  public boolean isByFullKey() {
    return byFullKey;
  }

  public boolean isOneShard() {
    List<Formula> shardKeys = spans.getFirst().shardKeys();
    return table.placement() == TablePlacement.SINGLE
        || (spans.size() == 1
            && shardKeys != null
            && shardKeys.size() == 1
            && (path.probe() == null || !path.probe().key().contains(shardKeys.getFirst().expr())));
  }

  Optional<IndexId> indexId() {
    return Optional.ofNullable(index).map(Index::id);
  }

  public Operation.Source source(UnaryOperator<Expr> renumber) {
    return new Operation.Source(
        table.id(),
        index == null ? null : index.id(),
        path.direction() == AccessPath.Direction.BACKWARD,
        path.filter() == null ? null : renumber.apply(path.filter()));
  }

  /**
   * Gives each shard its keys or ranges. At least one shard is asked, so that a stale plan is
   * always found out.
   */
  public Map<Integer, Arguments> route(Execution execution, Arguments base) {
    Map<Integer, Arguments> routed = Map.of();
    try {
      routed = byFullKey ? routeKeys(execution, base) : routeRanges(execution, base);
    } catch (SqlException e) {
      if (!e.state().blamesValues() || passesGuards(execution)) {
        throw e;
      }
    }
    return routed.isEmpty() ? Map.of(0, base.withKeys(List.of())) : routed;
  }

  /** A condition that reads no column can rule out all rows, and then no key is needed. */
  private boolean passesGuards(Execution execution) {
    return Exprs.conjuncts(Objects.requireNonNullElse(path.filter(), Exprs.TRUE)).stream()
        .filter(guard -> Exprs.columns(guard).isEmpty() && !execution.slots().isVolatile(guard))
        .allMatch(guard -> new Formula(guard).holds(execution));
  }

  /** Returns the shards that it can reach, or null if they depend on what the statement reads. */
  @Nullable Set<Integer> shardsKnownAtStart(Execution execution) {
    var shards = new TreeSet<Integer>();
    for (KeySpan span : spans) {
      if (span.shardKeys() != null
          && !span.shardKeys().stream()
              .allMatch(key -> execution.slots().readsOnlyParameters(key.expr()))) {
        return null;
      }
      try {
        shards.addAll(shardsOf(span, execution));
      } catch (SqlException e) {
        // A bad key is an error only if the read turns out to be needed.
        if (e.state().blamesValues()) {
          return null;
        }
        throw e;
      }
    }
    return shards;
  }

  public String describe() {
    String how =
        byFullKey ? "Key Lookup" : spans.getFirst().isBounded() ? "Range Scan" : "Full Scan";
    String shards =
        isOneShard()
            ? "one shard"
            : spans.stream().allMatch(span -> span.shardKeys() != null)
                ? "some shards"
                : "all shards";
    return "%s%s using %s on %s (%s)"
        .formatted(
            how,
            path.direction() == AccessPath.Direction.BACKWARD ? " Backward" : "",
            index != null
                ? index.name()
                : table.hasPrimaryKey() ? table.primaryKey().name() : "row ids",
            table.name(),
            shards);
  }

  private Map<Integer, Arguments> routeKeys(Execution execution, Arguments base) {
    Map<Integer, Set<Bytes>> keys = new TreeMap<>();
    path.forEachSpan(
        execution,
        span -> {
          for (List<Object> key : span.prefixes(execution)) {
            keys.computeIfAbsent(
                    shardOf(key.get(span.shardPart()), execution), _ -> new TreeSet<>())
                .add(codec.encode(key));
          }
        });
    Map<Integer, Arguments> routed = new TreeMap<>();
    keys.forEach((shard, sorted) -> routed.put(shard, base.withKeys(List.copyOf(sorted))));
    return routed;
  }

  private Map<Integer, Arguments> routeRanges(Execution execution, Arguments base) {
    Map<Integer, List<KeyRange>> ranges = new TreeMap<>();
    path.forEachSpan(
        execution,
        span -> {
          Set<Integer> shards = span.shardPart() < 0 ? shardsOf(span, execution) : Set.of();
          for (List<Object> prefix : span.prefixes(execution)) {
            KeyRange range = span.range(codec, prefix, execution);
            if (range != null) {
              for (int shard :
                  span.shardPart() < 0
                      ? shards
                      : Set.of(shardOf(prefix.get(span.shardPart()), execution))) {
                ranges.computeIfAbsent(shard, _ -> new ArrayList<>()).add(range);
              }
            }
          }
        });
    Map<Integer, Arguments> routed = new TreeMap<>();
    Rivals others = rivals(execution);
    ranges.forEach((shard, found) -> routed.put(shard, base.withRanges(disjoint(found), others)));
    return routed;
  }

  private @Nullable Rivals rivals(Execution execution) {
    if (rivals.isEmpty() || !VersionGate.allows(7)) {
      return null;
    }
    List<Rivals.Way> ways = new ArrayList<>(rivals.size());
    for (Access rival : rivals) {
      try {
        ways.add(rival.asWay(execution));
      } catch (SqlException e) {
        // The filter raises it, if a row gets that far.
        if (!e.state().blamesValues() && e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
          throw e;
        }
      }
    }
    return new Rivals(ways, path.ordersRows() && isOrdered(), path.probe() != null);
  }

  /** Returns the ranges of all shards together, since those of another hold no rows. */
  private Rivals.Way asWay(Execution execution) {
    List<KeyRange> ranges = new ArrayList<>();
    for (KeySpan span : spans) {
      for (List<Object> prefix : span.prefixes(execution)) {
        KeyRange range = span.range(codec, prefix, execution);
        if (range != null) {
          ranges.add(range);
        }
      }
    }
    return new Rivals.Way(
        index == null ? null : index.id(),
        disjoint(ranges),
        path.direction() == AccessPath.Direction.BACKWARD,
        isOrdered());
  }

  /** Returns all the shards, or the one that {@code anabranch_shard_of(key) = N} leaves. */
  private Set<Integer> possibleShards(int count) {
    IntStream shards = IntStream.range(0, count);
    for (Expr condition : Exprs.conjuncts(Objects.requireNonNullElse(path.filter(), Exprs.TRUE))) {
      if (condition
              instanceof
              Expr.Compare(Expr.Comparison comparison, Expr.Call call, Expr.Constant named)
          && comparison == Expr.Comparison.EQUAL
          && call.function().equals("anabranch_shard_of")
          && call.arguments()
              .equals(
                  List.of(
                      table.column(table.shardKey()).reference(),
                      Exprs.constant(Type.INTEGER, (long) count)))
          && Exprs.value(named) instanceof Long only) {
        shards = shards.filter(shard -> shard == only);
      }
    }
    return shards.boxed().collect(Collectors.toSet());
  }

  private Set<Integer> shardsOf(KeySpan span, Execution execution) {
    return span.shardKeys() == null
        ? possibleShards(table.shardsUsed(Exchange.of(execution).shardCount()))
        : KeySpan.values(span.shardKeys(), execution).stream()
            .map(value -> shardOf(value, execution))
            .collect(Collectors.toSet());
  }

  private int shardOf(Object value, Execution execution) {
    return Sharding.shardOf(
        shardKeyType, value, table.shardsUsed(Exchange.of(execution).shardCount()));
  }

  private static List<KeyRange> disjoint(List<KeyRange> ranges) {
    ranges.sort(Comparator.comparing(KeyRange::from));
    List<KeyRange> joined = new ArrayList<>();
    for (KeyRange range : ranges) {
      Bytes end = joined.isEmpty() ? Bytes.EMPTY : joined.getLast().to();
      if (end == null) {
        break;
      }
      if (joined.isEmpty() || range.from().compareTo(end) > 0) {
        joined.add(range);
      } else if (range.to() == null || range.to().compareTo(end) > 0) {
        joined.add(new KeyRange(joined.removeLast().from(), range.to()));
      }
    }
    return joined;
  }
}
