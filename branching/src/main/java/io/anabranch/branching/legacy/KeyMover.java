package io.anabranch.branching.legacy;

import com.google.common.base.Suppliers;
import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that one table's hidden rows have under another identity. A key is first looked
 * up, then searched for, and at last taken from its {@link HoldNote}. It is for one task.
 */
final class KeyMover {
  /**
   * Rows of production's, and how each gives its two identities.
   *
   * @param converted where production has rewritten the old key's values, what they have become.
   *     The rows then give the old key in that form.
   */
  record Rows(
      TreeId tree,
      TreeReader reader,
      RowMapping oldKey,
      RowMapping newKey,
      @Nullable RowMapping converted) {}

  /** What else is known of the row that a key holds. */
  interface Hints {
    Hints NONE = new Hints() {};

    /** Returns the new keys that it had when the branch wrote it, if they are known. */
    default List<Bytes> formerKeys(Bytes key, Bytes note) {
      return List.of();
    }

    /** Returns whether a write found no row, and the new key parts it from all that came later. */
    default boolean holdsOnlyItself(Bytes note) {
      return false;
    }

    /** Returns the new key of a deleted row, unless another row has that. */
    default Optional<Bytes> freeKey(Bytes note) {
      return Optional.empty();
    }
  }

  /** Takes each new key, with its note. */
  interface Sink extends BiConsumer<Bytes, Bytes> {}

  private final HoldTree hidden;
  private final StoreReader store;
  private final Function<Bytes, List<Bytes>> lookup;
  private final @Nullable Rows searched;
  private final Hints hints;
  private final @Nullable Function<Bytes, Optional<Bytes>> conversion;
  private final Supplier<Function<Bytes, Optional<Bytes>>> searchedKeys =
      Suppliers.memoize(() -> RowIdentity.keysBy(Objects.requireNonNull(searched()).oldKey()));

  /** Makes one that goes only by the rows that the branch has been reading. */
  KeyMover(Branch branch, TableId table, StoreReader store, KeyChange change) {
    this(branch, table, OldBranch.holds(branch, table), store, change, null, Hints.NONE);
  }

  /**
   * Makes one.
   *
   * @param later the rows that the branch reads next, if they are of another moment
   */
  KeyMover(
      Branch branch,
      TableId table,
      HoldTree hidden,
      StoreReader store,
      KeyChange change,
      @Nullable Rows later,
      Hints hints) {
    this.hints = hints;
    this.hidden = hidden;
    this.store = store;
    BaseTable base = branch.base().tables().get(table);
    RowIdentity identity = OldBranch.identity(branch, table);
    Trees trees = branch.baseTrees(store);
    RowMapping ofRow = change.ofRow();
    RowMapping fromSource = identity.fromSource();
    boolean isOrdered = fromSource == null || identity.isOwnKey();
    Function<Bytes, List<Bytes>> viaRows =
        base != null && ofRow != null && isOrdered
            ? viaRows(base, trees, identity, ofRow)
            : _ -> List.of();
    RowMapping converted = later == null || change.ofKey() != null ? null : later.converted();
    conversion = converted == null ? null : ofKeys(converted);
    if (change.ofKey() != null) {
      lookup = viaKey(viaRows, change.ofKey());
      searched = null;
    } else if (later != null) {
      lookup = viaLaterRows(viaRows, later);
      searched = later.oldKey().keepsKey() ? null : later;
    } else {
      lookup = viaRows;
      searched =
          isOrdered || base == null || ofRow == null || fromSource == null
              ? null
              : new Rows(base.sourceRows(), trees.open(base.sourceRows()), fromSource, ofRow, null);
    }
  }

  /**
   * Gives out the new key of a hidden key, and returns whether a lookup found one. Under a wider
   * key several rows may have the old one, and the write has found only one of them.
   */
  boolean lookUp(Bytes key, Bytes note, Sink sink) {
    if (hints.holdsOnlyItself(note)) {
      hints.formerKeys(key, note).forEach(next -> sink.accept(next, note));
      return true;
    }
    List<Bytes> found = lookup.apply(key);
    if (found.size() > 1) {
      found =
          Stream.concat(
                  hints.formerKeys(key, note).stream().filter(found::contains), found.stream())
              .toList();
    } else if (searched != null) {
      found =
          Stream.concat(
                  found.stream(),
                  hints.formerKeys(key, note).stream().filter(next -> isAt(next, key)))
              .toList();
    }
    found.stream().findFirst().ifPresent(next -> sink.accept(next, note));
    return !found.isEmpty();
  }

  /** Returns whether a search would find the row of an old key under a new one. */
  boolean isAt(Bytes newKey, Bytes oldKey) {
    return searched != null
        && searched.newKey().keepsKey()
        && Optional.ofNullable(searched.reader().get(newKey))
            .flatMap(searchedKeys.get())
            .filter(found -> inRows(oldKey).equals(Optional.of(found)))
            .isPresent();
  }

  /** Returns a hidden key as the later rows give it. */
  Optional<Bytes> inRows(Bytes key) {
    return conversion == null ? Optional.of(key) : conversion.apply(key);
  }

  /** Returns the rows among which the others may be. No tree orders them by the old identity. */
  @Nullable Rows searched() {
    return searched;
  }

  /** Returns whether a searched row with this old key needs no search. */
  boolean findsByLookup(Bytes oldKey) {
    return conversion == null && !lookup.apply(oldKey).isEmpty();
  }

  /**
   * Returns what to do with each searched row.
   *
   * @param keys takes its old key {@link #inRows as the rows give it}, and its new one
   */
  Consumer<Bytes> search(Rows rows, BiConsumer<Bytes, Bytes> keys) {
    Function<Bytes, Optional<Bytes>> oldKeys = RowIdentity.keysBy(rows.oldKey());
    Function<Bytes, Optional<Bytes>> newKeys = RowIdentity.keysBy(rows.newKey());
    return row ->
        oldKeys
            .apply(row)
            .ifPresent(key -> newKeys.apply(row).ifPresent(next -> keys.accept(key, next)));
  }

  /** Gives out the new key of a row that production lacks, if the branch has deleted it. */
  void recall(Bytes key, Bytes note, Sink sink) {
    if (!lookUp(key, note, sink)) {
      hints.freeKey(note).ifPresent(next -> sink.accept(next, note));
    }
  }

  /** Moves all the keys at once. */
  void move(Sink sink) {
    Map<Bytes, Bytes> missing = new LinkedHashMap<>();
    Map<Bytes, Bytes> sought = new HashMap<>();
    each(
        hidden.open(store).scan(KeyRange.ALL, false),
        (key, note) -> {
          if (!lookUp(key, note, sink)) {
            missing.put(key, note);
            inRows(key).ifPresent(form -> sought.put(form, key));
          }
        });
    if (searched != null && !missing.isEmpty()) {
      Consumer<Bytes> search =
          search(
              searched,
              (form, next) -> {
                Bytes note = missing.remove(sought.get(form));
                if (note != null) {
                  sink.accept(next, note);
                }
              });
      each(searched.reader().scan(KeyRange.ALL, false), (_, row) -> search.accept(row));
    }
    missing.forEach((key, note) -> recall(key, note, sink));
  }

  /**
   * Replaces the keys in their own tree. It must have been opened on a snapshot, since a large
   * batch writes before it commits.
   */
  void rewrite(Batch batch) {
    TreeId tree = hidden.id();
    each(
        store.tree(tree, null).scan(KeyRange.ALL, false),
        (key, note) -> batch.write(tree, key, note, null));
    move((key, note) -> new HoldTree(tree, null).hide(batch, key, note));
  }

  HoldTree hidden() {
    return hidden;
  }

  static void each(RowCursor cursor, BiConsumer<Bytes, Bytes> work) {
    try (cursor) {
      while (cursor.next()) {
        work.accept(cursor.key(), cursor.value());
      }
    }
  }

  private static Function<Bytes, List<Bytes>> viaRows(
      BaseTable base, Trees trees, RowIdentity identity, RowMapping newKey) {
    TreeReader rows = trees.open(base.sourceRows());
    Function<Bytes, Optional<Bytes>> newKeys = RowIdentity.keysBy(newKey);
    return key ->
        (identity.fromSource() == null ? List.of(key) : base.sourceKeys(key, trees))
            .stream()
                .flatMap(source -> Optional.ofNullable(rows.get(source)).flatMap(newKeys).stream())
                .toList();
  }

  /** A key keeps no trailing zeros, so a row is the better witness. */
  private static Function<Bytes, List<Bytes>> viaKey(
      Function<Bytes, List<Bytes>> viaRows, RowMapping newKey) {
    Function<Bytes, Optional<Bytes>> newKeys = ofKeys(newKey);
    return key -> {
      List<Bytes> found = viaRows.apply(key);
      return found.isEmpty() ? newKeys.apply(key).stream().toList() : found;
    };
  }

  private static Function<Bytes, Optional<Bytes>> ofKeys(RowMapping mapping) {
    RowCodec codec = new RowCodec(mapping.from());
    Function<Bytes, Optional<Bytes>> keys = RowIdentity.keysBy(mapping);
    return key -> keys.apply(codec.encode(codec.decodeKey(key)));
  }

  /** The old rows only say where to look. */
  private Function<Bytes, List<Bytes>> viaLaterRows(
      Function<Bytes, List<Bytes>> viaRows, Rows later) {
    Function<Bytes, Optional<Bytes>> oldKeys = RowIdentity.keysBy(later.oldKey());
    Function<Bytes, Optional<Bytes>> newKeys = RowIdentity.keysBy(later.newKey());
    boolean byOldKey = later.oldKey().keepsKey();
    return key -> {
      Optional<Bytes> sought = inRows(key);
      return sought.isEmpty()
          ? List.of()
          : (byOldKey ? List.of(sought.get()) : viaRows.apply(key))
              .stream()
                  .map(later.reader()::get)
                  .filter(row -> row != null && oldKeys.apply(row).equals(sought))
                  .flatMap(row -> newKeys.apply(row).stream())
                  .toList();
    };
  }
}
