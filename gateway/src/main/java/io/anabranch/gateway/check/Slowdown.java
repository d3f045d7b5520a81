package io.anabranch.gateway.check;

import io.anabranch.gateway.exec.Access;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.query.access.AccessPath;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds a way to a table's rows for which a new plan has nothing as good. */
final class Slowdown {
  private Slowdown() {}

  /** The tables may be joined in another order, so any read of the same table will do. */
  static Optional<String> between(List<AccessPath> old, List<AccessPath> next) {
    for (AccessPath was : old.stream().flatMap(AccessPath::withRivals).toList()) {
      List<AccessPath> ofTable =
          next.stream().filter(is -> is.table().id().equals(was.table().id())).toList();
      if (!ofTable.isEmpty()
          && ofTable.stream().flatMap(AccessPath::withRivals).noneMatch(is -> isAsGood(is, was))) {
        return Optional.of(
            new Access(was).describe() + " becomes " + new Access(ofTable.getLast()).describe());
      }
    }
    return Optional.empty();
  }

  private static boolean isAsGood(AccessPath is, AccessPath was) {
    boolean findsAsFew =
        (findsOneRow(is) && hasSameCondition(is, was))
            || (confined(is).containsAll(confined(was)) && (isOrdered(is) || !isOrdered(was)));
    return findsAsFew && (namesShards(is) || !namesShards(was));
  }

  /**
   * Returns whether both serve one condition, and are not two reads of a table that is joined to
   * itself.
   */
  private static boolean hasSameCondition(AccessPath is, AccessPath was) {
    return is.filter() != null && Exprs.columns(is.filter()).containsAll(confined(was));
  }

  /** Returns the columns by which it leaves rows unread. */
  private static Set<ColumnId> confined(AccessPath path) {
    int parts =
        path.spans().stream()
            .mapToInt(span ->
                span.prefix().size() + (span.lower() == null && span.upper() == null ? 0 : 1))
            .min()
            .orElse(0);
    Index index = path.index();
    if (index == null) {
      return Set.copyOf(path.table().primaryKey().columns().subList(0, parts));
    }
    return (parts == 0
            ? Stream.ofNullable(index.predicate())
            : index.parts().stream().limit(parts).map(Index.Part::value))
        .flatMap(value -> Exprs.columns(value).stream())
        .collect(Collectors.toSet());
  }

  private static boolean isOrdered(AccessPath path) {
    return path.direction() != AccessPath.Direction.UNORDERED;
  }

  private static boolean findsOneRow(AccessPath path) {
    int parts =
        path.index() == null ? path.table().keyColumns().size() : path.index().parts().size();
    return (path.index() == null || path.index().unique())
        && path.spans().stream().allMatch(span -> span.prefix().size() == parts);
  }

  private static boolean namesShards(AccessPath path) {
    return path.table().placement() == TablePlacement.SINGLE
        || path.spans().stream().allMatch(span -> span.shardKeys() != null);
  }
}
