package io.anabranch.store.tree;

import io.anabranch.base.AbsentTable;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.model.row.Slots;
import io.anabranch.store.FreezeId;
import io.anabranch.store.ScratchReader;
import io.anabranch.store.Snapshot;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.View;
import io.anabranch.store.sst.LongScan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads trees and meta keys, through one view or, on the loop, as they are now. */
public final class Reading implements Snapshot {
  private final Rocks rocks;
  private final Shape shape;
  private final @Nullable View view;
  private final Map<Space, Space> moved;

  private Reading(Rocks rocks, Shape shape, @Nullable View view, Map<Space, Space> moved) {
    this.moved = moved;
    this.rocks = rocks;
    this.shape = shape;
    this.view = view;
  }

  /** The map says where spaces have gone since the shape, whenever it is asked. */
  static StoreReader latest(Rocks rocks, Shape shape, Map<Space, Space> moved) {
    return new Reading(rocks, shape, null, moved);
  }

  public static Snapshot snapshot(Rocks rocks, Shape shape) {
    return new Reading(rocks, shape, rocks.view(), Map.of());
  }

  @Override
  public TreeReader tree(TreeId id, @Nullable FreezeId at) {
    if (at == null) {
      Spaces spaces = shape.complete(id);
      return new StoredTree(
          spaces.form(),
          unlessAbsent(id, new Live(spaces.entries(), spaces.slots())),
          new Live(spaces.misfits()),
          new Live(spaces.claims()),
          spaces.slots());
    }
    Freeze.Held held = shape.held(id, at);
    return new StoredTree(
        held.form(),
        unlessAbsent(id, new Past(held.entries(), held.slots())),
        new Past(held.misfits(), null),
        new Past(held.claims(), null),
        held.slots());
  }

  private StoredTree.Part unlessAbsent(TreeId id, StoredTree.Part entries) {
    return shape.absent.contains(id) ? new Absent(entries) : entries;
  }

  @Override
  public Set<TreeId> absentTrees() {
    return shape.absent;
  }

  @Override
  public boolean isComplete(TreeId tree) {
    return shape.isComplete(tree);
  }

  @Override
  public @Nullable Bytes meta(Bytes key) {
    return read(Space.META, key);
  }

  @Override
  public RowCursor scanMeta(KeyRange range) {
    return new Live(Space.META).scan(range, SpaceScan.Order.FORWARD);
  }

  @Override
  public @Nullable ScratchReader scratch(long id) {
    Bytes record = read(Space.SCRATCHES, Scratches.key(id));
    return record == null ? null : new Live(Scratches.decode(record));
  }

  @Override
  public void close() {
    if (view != null) {
      view.close();
    }
  }

  private @Nullable Bytes read(Space space, Bytes key) {
    return view == null ? rocks.get(space, key) : view.get(space, key);
  }

  private RowCursor cursor(
      java.util.function.Function<View, Scan> open, @Nullable SlotCodec codec) {
    if (view != null) {
      return new Cursor(open.apply(view), null, codec);
    }
    View own = rocks.view();
    return new Cursor(open.apply(own), own, codec);
  }

  private static @Nullable SlotCodec codec(@Nullable Slots slots) {
    return slots == null ? null : SlotCodec.of(slots);
  }

  private static @Nullable Bytes shown(@Nullable Bytes stored, @Nullable SlotCodec codec) {
    return stored == null || codec == null ? stored : codec.shown(stored);
  }

  private final class Live implements StoredTree.Part, ScratchReader {
    private final Space first;
    private final @Nullable SlotCodec codec;

    Live(Space space) {
      this(space, null);
    }

    Live(Space space, @Nullable Slots slots) {
      first = space;
      codec = codec(slots);
    }

    private Space space() {
      return moved.getOrDefault(first, first);
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      return shown(read(space(), key), codec);
    }

    @Override
    public List<@Nullable Bytes> peek(List<Bytes> keys, boolean near) {
      if (view == null) {
        return StoredTree.Part.super.peek(keys, near);
      }
      List<@Nullable Bytes> values = near ? view.peekNear(space(), keys) : view.peek(space(), keys);
      values.replaceAll(stored -> shown(stored, codec));
      return values;
    }

    @Override
    public RowCursor scan(KeyRange range, SpaceScan.Order order) {
      return cursor(from -> LongScan.open(from, space(), range, order), codec);
    }

    @Override
    public RowCursor scan(KeyRange range, boolean reverse) {
      return scan(range, reverse ? SpaceScan.Order.REVERSE : SpaceScan.Order.FORWARD);
    }

    @Override
    public Tally tally() {
      return Tally.decode(read(Space.TALLIES, Tally.key(space())));
    }

    @Override
    public long size(KeyRange range) {
      return rocks.size(space(), range);
    }
  }

  private final class Past implements StoredTree.Part {
    private final Frozen frozen;
    private final @Nullable SlotCodec codec;

    Past(Frozen frozen, @Nullable Slots slots) {
      this.frozen = frozen;
      codec = codec(slots);
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      Bytes image = read(frozen.images(), key);
      return shown(image == null ? read(frozen.live(), key) : Frozen.valueOf(image), codec);
    }

    @Override
    public RowCursor scan(KeyRange range, SpaceScan.Order order) {
      return cursor(from -> frozen.scan(from, range, order), codec);
    }

    @Override
    public Tally tally() {
      return frozen.tally();
    }

    @Override
    public long size(KeyRange range) {
      return rocks.size(frozen.live(), range);
    }
  }

  /** Entries of which only the tally is known. */
  private record Absent(StoredTree.Part written) implements StoredTree.Part {
    @Override
    public @Nullable Bytes get(Bytes key) {
      throw AbsentTable.error("a table");
    }

    @Override
    public RowCursor scan(KeyRange range, SpaceScan.Order order) {
      throw AbsentTable.error("a table");
    }

    @Override
    public Tally tally() {
      return written.tally();
    }

    @Override
    public long size(KeyRange range) {
      return written.size(range);
    }
  }

  private record Cursor(Scan scan, @Nullable View own, @Nullable SlotCodec codec)
      implements RowCursor {
    @Override
    public boolean next() {
      return scan.next();
    }

    @Override
    public Bytes key() {
      return scan.key().copy();
    }

    @Override
    public boolean showNext(Reader reader) {
      return codec == null ? scan.showNext(reader) : RowCursor.super.showNext(reader);
    }

    @Override
    public Bytes value() {
      Span stored = scan.value();
      return codec == null
          ? stored.copy()
          : codec.shown(stored.array(), stored.from(), stored.length());
    }

    @Override
    public void close() {
      scan.close();
      if (own != null) {
        own.close();
      }
    }
  }
}
