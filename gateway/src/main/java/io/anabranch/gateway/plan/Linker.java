package io.anabranch.gateway.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.gateway.exec.LinkedReads;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Link;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.access.KeySpan;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowLists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a query's reads can go to one shard together. They can if each takes its keys from
 * the client, or from the rows of one earlier read, and stays within a shard key.
 */
final class Linker {
  private static final int MOST_READS = 32;
  private static final int MOST_PREFIXES = 64;

  /**
   * A read that locks nothing.
   *
   * @param outputs the variables that get its values, as far as they can be traced
   */
  record Candidate(LinkedReads.Read read, AccessPath path, List<Definition> outputs) {}

  private record Origin(int read, int position, Expr stored) {}

  private final List<Candidate> candidates;
  private final Map<Expr, Expr> sources;
  private final ParameterSlots slots;
  private final int shardCount;
  private final Map<Expr, Origin> origins = new HashMap<>();
  private final List<Expr.Parameter> parameters;
  private final Map<Expr, LinkedReads.Place> places = new LinkedHashMap<>();

  /**
   * Takes the reads in the order of planning, and the value of each variable that copies another or
   * is a join's key.
   */
  Linker(
      List<Candidate> candidates, Map<Expr, Expr> sources, ParameterSlots slots, int shardCount) {
    this.candidates = candidates;
    this.sources = sources;
    this.slots = slots;
    this.shardCount = shardCount;
    this.parameters =
        Stream.concat(
                sources.values().stream().flatMap(Exprs::walk),
                candidates.stream().flatMap(each -> each.read().step().parameters().stream()))
            .filter(part -> part instanceof Expr.Parameter && slots.readsOnlyParameters(part))
            .map(Expr.Parameter.class::cast)
            .distinct()
            .toList();
  }

  Optional<LinkedReads> link(long schemaVersion) {
    List<Link> links = new ArrayList<>();
    for (Candidate candidate : candidates) {
      Link link = links.size() < MOST_READS ? link(candidate, links.size()) : null;
      if (link == null) {
        return Optional.empty();
      }
      for (int i = 0; i < candidate.outputs().size(); i++) {
        Definition output = candidate.outputs().get(i);
        if (origins.put(output.variable(), new Origin(links.size(), i, output.value())) != null) {
          return Optional.empty();
        }
      }
      links.add(link);
    }
    var plan =
        new Plan(
            schemaVersion,
            new Operation.Linked(candidates.getFirst().path().table().id(), links),
            Node.concat(
                Collections.nCopies(links.size(), Type.BIGINT), RowLists.types(parameters)));
    return Optional.of(
        new LinkedReads(
            plan,
            candidates.stream().map(Candidate::read).toList(),
            parameters,
            List.copyOf(places.values())));
  }

  private @Nullable Link link(Candidate candidate, int place) {
    AccessPath path = candidate.path();
    KeySpan span = path.spans().getFirst();
    boolean endsEarly =
        candidate.read().paging().limit() != null
            && path.direction() != AccessPath.Direction.UNORDERED;
    if (path.spans().size() > 1
        || !candidate.read().paging().expressions().stream().allMatch(this::isKnownAtStart)
        || span.size() > MOST_PREFIXES
        || (span.prefix().isEmpty() && !endsEarly)
        || span.prefix().stream().anyMatch(List::isEmpty)) {
      return null;
    }
    List<Expr> inputs =
        Streams.<Expr>concat(
                candidate.read().step().parameters().stream(),
                span.prefix().stream().flatMap(List::stream).map(Formula::expr),
                Stream.of(span.lower(), span.upper())
                    .filter(Objects::nonNull)
                    .map(edge -> edge.value().expr()))
            .map(this::traced)
            .toList();
    Set<Expr.Parameter> variables = slots.slotsIn(inputs);
    List<Integer> parents =
        variables.stream()
            .map(origins::get)
            .filter(Objects::nonNull)
            .map(Origin::read)
            .distinct()
            .toList();
    if (!origins.keySet().containsAll(variables)
        || parents.size() > 1
        || !notePlace(path.table(), span)) {
      return null;
    }
    return new Link(
        candidate.read().step().plan().encoded(),
        parents.isEmpty() ? Link.NO_PARENT : parents.getFirst(),
        candidate.read().step().parameters().stream().map(this::onShard).toList(),
        Lists.cartesianProduct(span.prefix()).stream()
            .map(prefix -> prefix.stream().map(value -> onShard(value.expr())).toList())
            .toList(),
        edge(span.lower()),
        edge(span.upper()),
        new Expr.Parameter(Type.BIGINT, place));
  }

  /** The request is made before there is an outer row or an instant to read at. */
  private boolean isKnownAtStart(Expr value) {
    return slots.readsOnlyParameters(value) && !slots.isVolatile(value);
  }

  /** Returns whether a read's shard is known at the start, or is that of its parent. */
  private boolean notePlace(Table table, KeySpan span) {
    if (table.shardsUsed(shardCount) == 1) {
      places.putIfAbsent(Exprs.NULL, new LinkedReads.Place(table, null));
      return true;
    }
    if (span.shardKeys() == null || span.shardKeys().size() != 1) {
      return false;
    }
    Expr key = traced(span.shardKeys().getFirst().expr());
    if (slots.readsOnlyParameters(key)) {
      places.putIfAbsent(key, new LinkedReads.Place(table, new Formula(key)));
      return true;
    }
    Origin origin = origins.get(key);
    if (origin == null) {
      return false;
    }
    Table parent = candidates.get(origin.read()).path().table();
    return parent.shardsUsed(shardCount) == shardCount
        && origin.stored().equals(parent.column(parent.shardKey()).reference());
  }

  /** Puts, in place of each variable, the column of a read that it comes from, if there is one. */
  private Expr traced(Expr value) {
    return Exprs.rewrite(
        value,
        part ->
            part instanceof Expr.Parameter
                    && !origins.containsKey(part)
                    && sources.containsKey(part)
                ? traced(sources.get(part))
                : part);
  }

  private Expr onShard(Expr value) {
    return Exprs.rewrite(
        traced(value),
        part -> {
          if (!(part instanceof Expr.Parameter variable)) {
            return part;
          }
          Origin origin = origins.get(variable);
          int index =
              origin != null ? parameters.size() + origin.position() : parameters.indexOf(variable);
          return new Expr.Parameter(variable.type(), candidates.size() + index);
        });
  }

  private Link.@Nullable Edge edge(KeySpan.@Nullable Edge edge) {
    return edge == null ? null : new Link.Edge(onShard(edge.value().expr()), edge.inclusive());
  }
}
