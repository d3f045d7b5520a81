package io.anabranch.branching.branch;

import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.WireTag;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.JoinedCursor;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.RootEditor;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys, in the branch's schema, that a branch has written or deleted in one table. No
 * row of production's shows under them. Each is stored with a note of what its first write found.
 *
 * <p>A change of key lists none, since its swap must not grow with the own rows. Those hide by
 * being there, and are only counted until they are written again.
 */
public final class HiddenKeys {
  public static final Layout LAYOUT = new Layout(List.of(), List.of());

  /** The note of a write that found no row. Any other note means that it found one. */
  private record Insert(Key key) {}

  /** Only a serial key can come to production without anybody's choosing it. */
  private enum Key {
    @WireTag(0x3fa2c4)
    CHOSEN,
    @WireTag(0xd9176b)
    SERIAL
  }

  public static final Bytes REPLACED = Bytes.EMPTY;
  public static final Bytes INSERTED = Wire.encode(Insert.class, new Insert(Key.CHOSEN));
  static final Bytes INSERTED_SERIAL = Wire.encode(Insert.class, new Insert(Key.SERIAL));

  /** A lone NULL, which is no row's key. Its entry counts the own rows that are not listed. */
  private static final Bytes UNLISTED = Bytes.wrap(new byte[] {0});

  private HiddenKeys() {}

  /** Counts the own rows of each table to which a swap gives a new tree of hidden keys. */
  static void countUnlisted(
      ChangeContext context, Overlay before, Branch.Pending swapped, Set<TableId> replaced) {
    for (TableChange change : swapped.change().tables()) {
      if (change instanceof TableChange.Altered altered && !replaced.contains(change.id())) {
        TreeId keys = swapped.overlay().hidden(altered.after().id());
        if (!keys.equals(before.hidden(change.id()))) {
          long rows =
              context.store().tree(before.rows().placement(change.id()).rows(), null).count();
          setUnlisted(context.batch(), keys, null, rows);
        }
      }
    }
  }

  private static void setUnlisted(
      RootEditor batch, TreeId keys, @Nullable Bytes before, long rows) {
    if (before != null || rows > 0) {
      batch.write(keys, UNLISTED, before, rows > 0 ? Bytes.wrap(Longs.toByteArray(rows)) : null);
    }
  }

  /** Counts the keys, listed or not. */
  static long count(TreeReader keys) {
    long entries = keys.count();
    Bytes unlisted = entries == 0 ? null : keys.get(UNLISTED);
    return unlisted == null ? entries : entries - 1 + Longs.fromByteArray(unlisted.array());
  }

  /** Hides a written key, under which the branch had a row of its own or none. */
  static void add(RootEditor batch, Overlay overlay, RowChange change, boolean wasOwn) {
    TreeId keys = overlay.hidden(change.table());
    if (batch.get(keys, change.key()) == null) {
      Table table = overlay.rows().schema().table(change.table());
      batch.write(
          keys, change.key(), null, change.foundRow() && !wasOwn ? REPLACED : noteOfInsert(table));
      if (wasOwn) {
        countOneLess(batch, keys);
      }
    }
  }

  /** Ceases to hide the key of an own row, be it listed or only counted. */
  static void remove(RootEditor batch, TreeId keys, Bytes key) {
    Bytes note = batch.get(keys, key);
    if (note != null) {
      batch.write(keys, key, note, null);
    } else {
      countOneLess(batch, keys);
    }
  }

  private static void countOneLess(RootEditor batch, TreeId keys) {
    Bytes unlisted = batch.get(keys, UNLISTED);
    if (unlisted != null) {
      setUnlisted(batch, keys, unlisted, Longs.fromByteArray(unlisted.array()) - 1);
    }
  }

  /** Returns the keys with their notes. An own row that is not listed was inserted. */
  public static RowCursor scan(Overlay overlay, Table table, StoreReader store) {
    Bytes inserted = noteOfInsert(table);
    TreeReader ownRows = store.tree(overlay.rows().placement(table.id()).rows(), null);
    return new JoinedCursor(
        new MappedCursor(
            store.tree(overlay.hidden(table.id()), null).scan(KeyRange.ALL, false),
            entry -> entry.key().equals(UNLISTED) ? null : entry.value()),
        new MappedCursor(ownRows.scan(KeyRange.ALL, false), _ -> inserted),
        false);
  }

  /**
   * Returns whether the branch has replaced or deleted a row of production's, or has inserted one
   * with a key that production has too by now.
   */
  static boolean hideRows(Branch branch, Table table, StoreReader store) {
    BaseTable base = branch.base().tables().get(table.id());
    TableReader production = base == null ? null : base.reader(table, branch.baseTrees(store));
    try (RowCursor keys = scan(branch.overlay(), table, store)) {
      while (keys.next()) {
        if (!isInsert(keys.value()) || (production != null && production.get(keys.key()) != null)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether no write of the branch's found a row of production's. */
  public static boolean areInserts(Overlay overlay, Table table, StoreReader store) {
    try (RowCursor keys = scan(overlay, table, store)) {
      while (keys.next()) {
        if (!isInsert(keys.value())) {
          return false;
        }
      }
    }
    return true;
  }

  public static boolean hasSerialKey(Table table) {
    return table.primaryKey().columns().stream().anyMatch(id -> table.column(id).isCounted());
  }

  public static boolean isInsert(Bytes note) {
    return note.equals(INSERTED) || note.equals(INSERTED_SERIAL);
  }

  private static Bytes noteOfInsert(Table table) {
    return hasSerialKey(table) ? INSERTED_SERIAL : INSERTED;
  }
}
