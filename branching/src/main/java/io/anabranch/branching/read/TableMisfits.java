package io.anabranch.branching.read;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.branching.placement.Placement;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.Violation;
import io.anabranch.model.type.Texts;
import io.anabranch.protocol.Misfit;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeMisfit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a source that do not fit a table made from it, gathered from all of the table's
 * trees.
 *
 * @param source the table whose keys name the rows
 * @param keepsKey whether a row's key in the table is its key in the source
 * @param others the rows that are misfits although no tree of the table says so
 */
public record TableMisfits(
    Table source, Table table, Placement placement, boolean keepsKey, Trees trees, Others others) {
  /** What a listed misfit takes besides its texts. */
  private static final int BYTES_OF_A_MISFIT = 100;

  /** Telling rows apart takes memory, so a count over several trees is a lower bound past this. */
  private static final int MAX_DISTINCT = 1_000_000;

  /**
   * One way in which a row does not fit.
   *
   * @param key the row's key in the table, or null if it is not there
   * @param index the unique index that already has the row's value, if that is the reason
   */
  public record Found(
      Bytes sourceKey, @Nullable Bytes key, SqlState state, String reason, @Nullable Index index) {
    public Found {
      reason = Texts.abridge(reason);
    }
  }

  /** A number of rows, and the first few of them. */
  public record Others(long count, List<Found> first) {
    public static final Others NONE = new Others(0, List.of());
  }

  public TableMisfits(
      Table source, Table table, Placement placement, boolean keepsKey, Trees trees) {
    this(source, table, placement, keepsKey, trees, Others.NONE);
  }

  public TableMisfits and(Others others) {
    return new TableMisfits(source, table, placement, keepsKey, trees, others);
  }

  public boolean any() {
    return others.count() > 0 || counts().anyMatch(count -> count > 0);
  }

  /** Returns whether the source's row with this key is a misfit. */
  public boolean contains(Bytes sourceKey, Supplier<Optional<Bytes>> key) {
    return trees.open(placement.rows()).isMisfit(sourceKey)
        || (keepsKey ? Optional.of(sourceKey) : key.get())
            .filter(shown ->
                placement.trees().stream()
                    .anyMatch(
                        tree -> !tree.equals(placement.rows()) && trees.open(tree).isMisfit(shown)))
            .isPresent();
  }

  /** Counts rows, each once however many constraints it breaks. */
  public long count() {
    return others.count() + and(Others.NONE).countInTrees();
  }

  private long countInTrees() {
    long largest = counts().max().orElse(0);
    if (counts().sum() == largest) {
      return largest;
    }
    Set<Bytes> rows = new HashSet<>();
    visit(found -> {
      rows.add(found.sourceKey());
      return rows.size() < MAX_DISTINCT;
    });
    return Math.max(largest, rows.size());
  }

  /** Gives each misfit to the visitor until it returns false. A row may come more than once. */
  public void visit(Predicate<Found> visitor) {
    AtomicBoolean going = new AtomicBoolean(others.first().stream().allMatch(visitor));
    BiConsumer<TreeId, java.util.function.Function<TreeMisfit, Found>> visitTree =
        (tree, explain) -> {
          if (going.get() && trees.open(tree).misfitCount() > 0) {
            trees
                .open(tree)
                .misfits(misfit -> {
                  going.set(visitor.test(explain.apply(misfit)));
                  return going.get();
                });
          }
        };
    visitTree.accept(
        placement.rows(),
        misfit ->
            new Found(
                misfit.key(),
                null,
                misfit.state(),
                misfit.state() == SqlState.UNIQUE_VIOLATION
                    ? Violation.duplicateOf(table.primaryKey().name())
                    : misfit.message(),
                null));
    for (Placement.Guard guard : placement.guards()) {
      visitTree.accept(
          guard.tree(),
          misfit ->
              misfit.state() == SqlState.CHECK_VIOLATION
                  ? shown(misfit, guard.state(), guard.reason(), null)
                  : shown(misfit, misfit.state(), misfit.message(), null));
    }
    for (Index index : table.indexes()) {
      if (!placement.indexes().containsKey(index.id())) {
        // Until the index is built, guards list its misfits.
        continue;
      }
      visitTree.accept(
          placement.index(index.id()),
          misfit ->
              misfit.state() == SqlState.UNIQUE_VIOLATION
                  ? shown(misfit, misfit.state(), Violation.duplicateOf(index.name()), index)
                  : shown(misfit, misfit.state(), misfit.message(), null));
    }
  }

  public Misfit describe(Found found) {
    return new Misfit(
        table.name(), Misfit.keyOf(source, found.sourceKey()), found.state(), found.reason());
  }

  /** Counts the misfits of several tables and describes the first of them. */
  public static Misfit.Listing list(List<TableMisfits> tables, int limit) {
    return list(tables, limit, Integer.MAX_VALUE);
  }

  /** Also ends with the misfit that takes the listing to about that many bytes. */
  public static Misfit.Listing list(List<TableMisfits> tables, int limit, int bytes) {
    var size = new AtomicLong();
    long count = 0;
    List<Misfit> first = new ArrayList<>();
    BooleanSupplier hasRoom = () -> first.size() < limit && size.get() < bytes;
    for (TableMisfits table : tables) {
      count += table.count();
      Set<Bytes> listed = new HashSet<>();
      table.visit(found -> {
        if (hasRoom.getAsBoolean() && listed.add(found.sourceKey())) {
          first.add(table.describe(found));
          size.addAndGet(BYTES_OF_A_MISFIT + Wire.encode(Misfit.class, first.getLast()).length());
        }
        return hasRoom.getAsBoolean();
      });
    }
    return new Misfit.Listing(count, first);
  }

  private Found shown(TreeMisfit misfit, SqlState state, String reason, @Nullable Index index) {
    // The rules that look for new data are on the source.
    Bytes sourceKey =
        keepsKey || state == Reversal.NEW_DATA
            ? misfit.key()
            : trees.open(placement.rows()).sourceKeys(misfit.key()).getFirst();
    return new Found(sourceKey, misfit.key(), state, reason, index);
  }

  private java.util.stream.LongStream counts() {
    return placement.trees().stream().mapToLong(tree -> trees.open(tree).misfitCount());
  }
}
