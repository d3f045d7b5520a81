package io.anabranch.catalog.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Rewrite;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the migration that has run twice: a change that rewrites a column's values as an earlier
 * merge did.
 */
public final class Rewrites {
  /** An old column, and the value that takes its place under its id or its name. */
  private record Found(Table table, Column old, ColumnId successor, Expr value) {}

  private Rewrites() {}

  /** Returns what to remember of a change, for later merges to be compared with. */
  static List<Rewrite> of(SchemaChange change) {
    return find(change).stream()
        .map(found ->
            new Rewrite(found.successor(), formula(found.value(), found.old(), new HashSet<>())))
        .toList();
  }

  /** Describes each rewrite of a diff that an earlier merge made, alone or as a step of it. */
  public static List<String> repeated(CatalogState state, MergeResult diff) {
    List<String> repeats = new ArrayList<>();
    for (Found found : find(diff.forProduction())) {
      Set<Long> parts = new HashSet<>();
      formula(found.value(), found.old(), parts);
      state.merges().sequencedValues().reversed().stream()
          .filter(merge -> merge.state() == MergeStatus.State.MERGED)
          .filter(merge -> made(merge, found, parts, diff))
          .findFirst()
          .ifPresent(merge ->
              repeats.add(
                  "Column %s.%s is rewritten as %s, which repeats what merge %d of branch %s did."
                      .formatted(
                          found.table().name(),
                          found.old().name(),
                          SqlPrinter.assigned(found.value(), found.table()),
                          merge.id(),
                          merge.branchName())));
    }
    return repeats;
  }

  /**
   * Throws if a diff leaves out a rewrite of the branch's because another's merge made the same.
   * They are of different migrations, so it would run once for both.
   */
  static void requireNoneLeftOut(CatalogState state, Branch branch, MergeResult diff) {
    Set<Rewrite> kept = new HashSet<>();
    find(diff.forProduction()).forEach(found -> kept.addAll(steps(found)));
    for (Found found : find(branch.definition().edits())) {
      Set<Rewrite> gone = Sets.difference(steps(found), kept).immutableCopy();
      state.merges().sequencedValues().reversed().stream()
          .filter(merge -> merge.state() == MergeStatus.State.MERGED)
          .filter(merge ->
              merge.proposal().rewrites() != null
                  && !Collections.disjoint(gone, merge.proposal().rewrites()))
          .findFirst()
          .filter(merge -> !merge.branch().equals(branch.id()))
          .ifPresent(merge -> {
            throw new Stopped(
                Failure.refused(
                    "merge %d of branch %s rewrote %s.%s just as branch %s does, but their histories list different migrations, so it would run once for both. Run the migrations on a new branch, and if both rewrites are meant, request that with --repeat"
                        .formatted(
                            merge.id(),
                            merge.branchName(),
                            found.table().name(),
                            found.old().name(),
                            branch.name())));
          });
    }
  }

  private static Set<Rewrite> steps(Found found) {
    Set<Long> parts = new HashSet<>();
    formula(found.value(), found.old(), parts);
    return parts.stream()
        .map(part -> new Rewrite(found.old().id(), part))
        .collect(Collectors.toSet());
  }

  private static boolean made(Merge earlier, Found found, Set<Long> parts, MergeResult diff) {
    List<Rewrite> rewrites = earlier.proposal().rewrites();
    if (rewrites != null) {
      return rewrites.stream()
          .anyMatch(rewrite ->
              rewrite.column().equals(found.old().id()) && parts.contains(rewrite.formula()));
    }
    // Older versions kept only a merge's SQL.
    String object = "column " + found.table().name() + "." + found.old().name();
    return diff.changes().stream()
        .filter(change -> change.object().equals(object) && change.sql().contains(" USING "))
        .anyMatch(
            change -> earlier.proposal().changes().contains(new Diff.Change(object, change.sql())));
  }

  private static List<Found> find(SchemaChange change) {
    List<Found> found = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Altered altered) {
        Map<ColumnId, Expr> values = altered.rows().valuesById();
        for (Column old : altered.before().columns()) {
          altered
              .after()
              .findColumn(old.id())
              .or(() -> altered.after().findColumn(old.name()))
              .filter(next -> next.generated() == null)
              .ifPresent(next -> {
                Expr value = Objects.requireNonNull(values.get(next.id()));
                boolean replaces =
                    next.id().equals(old.id()) || Exprs.columns(value).contains(old.id());
                if (replaces && !bare(value).equals(old.reference())) {
                  found.add(new Found(altered.before(), old, next.id(), value));
                }
              });
        }
      }
    }
    return found;
  }

  /** Hashes an expression, and adds the hashes of it and of all that is inside it to the parts. */
  private static long formula(Expr value, Column self, Set<Long> parts) {
    Expr expr = bare(value);
    Hasher hasher = Hashing.sha256().newHasher().putString(label(expr, self), UTF_8);
    operands(expr).forEach(child -> hasher.putLong(formula(child, self, parts)));
    long hash = hasher.hash().asLong();
    parts.add(hash);
    return hash;
  }

  /** An update is the same under other constraints, which add inputs after its own. */
  private static List<Expr> operands(Expr expr) {
    if (!(expr instanceof Expr.Updated update)) {
      return Exprs.children(expr);
    }
    List<Expr> written = List.of(update.condition(), update.value());
    int last =
        written.stream()
            .flatMap(Exprs::walk)
            .mapToInt(node -> node instanceof Expr.Input input ? input.index() : 0)
            .max()
            .orElse(0);
    return Stream.concat(update.inputs().stream().limit(last + 1L), written.stream()).toList();
  }

  private static Expr bare(Expr expr) {
    return switch (expr) {
      case Expr.Cast cast -> bare(cast.operand());
      case Expr.ExactCast cast -> bare(cast.operand());
      case Expr.Pinned pinned -> bare(pinned.operand());
      case Expr.Seeded seeded -> bare(seeded.operand());
      case Expr.Bounded bounded -> bare(bounded.operand());
      case Expr.OnError onError -> bare(onError.attempt());
      default -> expr;
    };
  }

  /** The labels end up in stored hashes, so they must not change. */
  private static String label(Expr expr, Column self) {
    return switch (expr) {
      case Expr.ColumnRef ref ->
          ref.column().equals(self.id()) ? "self" : "column " + ref.column().value();
      case Expr.Constant constant -> "constant " + text(constant);
      case Expr.Call call -> "call " + call.function();
      case Expr.Compare compare -> compare.comparison().symbol();
      case Expr.And _ -> "and";
      case Expr.Or _ -> "or";
      case Expr.Not _ -> "not";
      case Expr.IsNull _ -> "is null";
      case Expr.In _ -> "in";
      case Expr.Case _ -> "case";
      case Expr.Coalesce _ -> "coalesce";
      case Expr.Updated _ -> "update";
      case Expr.Input input -> "input " + input.index();
      default -> "other";
    };
  }

  /** A number reads the same whichever type it was given to match its column. */
  private static String text(Expr.Constant constant) {
    return switch (Exprs.value(constant)) {
      case null -> "null";
      case Number number when Double.isFinite(number.doubleValue()) ->
          new BigDecimal(number.toString()).stripTrailingZeros().toString();
      default -> BaseEncoding.base16().encode(Objects.requireNonNull(constant.value()).array());
    };
  }
}
