package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.Batch;
import io.anabranch.store.Forest;
import io.anabranch.store.FreezeId;
import io.anabranch.store.PackedEntries;
import io.anabranch.store.RootEditor;
import io.anabranch.store.RootWriter;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.log.ChangeLog;
import io.anabranch.store.rocks.Miss;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The store's committed state, and the only way to change it: one step at a time, on the loop. */
public final class Ledger {
  /** Hears of each step once it is visible. */
  public interface Listener {
    void written(long bytes);

    /** A step that is still open moved writes into the write buffers. */
    void spilled(long bytes);

    /** A step dropped a scratch, or no longer needs what it kept to undo its early writes. */
    void leftGarbage();

    /** The shape changed, and perhaps left spaces that nothing uses. */
    void reshaped(boolean leftGarbage);
  }

  /** Most tables are written without a read, and then a rehearsal would find nothing. */
  private static final int BLIND_STEPS_REHEARSED = 256;

  private final Rocks rocks;
  private final StepWriter writer;
  private final long stepBytes;
  private final Staging staging;
  private final Listener listener;
  private final Set<TreeId> heldBack = new HashSet<>();
  private final Set<TreeId> deferred = new LinkedHashSet<>();
  private final Set<Long> changedBuilds = new LinkedHashSet<>();
  private final AtomicReference<@Nullable ReshapeDraft> expected = new AtomicReference<>();
  private final Map<Space, Space> moved = new ConcurrentHashMap<>();
  private Set<Space> written = new HashSet<>();
  private volatile Header header;
  private volatile Shape shape;
  private Followers followers;
  private @Nullable Step open;
  private long storedReads;
  private int blindSteps;
  private ToDoubleFunction<Build> shareDone = _ -> 1;

  /** Opens a ledger whose steps keep at most about so many bytes of writes on the heap. Blocks. */
  public Ledger(Rocks rocks, long stepBytes, Listener listener) {
    this.rocks = rocks;
    this.listener = listener;
    header = Header.read(rocks);
    try (View view = rocks.view()) {
      shape = Shape.read(view);
      staging = new Staging(view);
    }
    followers = new Followers(shape);
    shape.builds().forEach(build -> changedBuilds.add(build.id()));
    this.stepBytes = stepBytes;
    writer = new StepWriter(rocks, stepBytes, listener::spilled);
  }

  public Header header() {
    return header;
  }

  public Shape shape() {
    return shape;
  }

  /** Returns the builds that began, moved on or ended since the last call. */
  public List<Long> takeChangedBuilds() {
    List<Long> changed = List.copyOf(changedBuilds);
    changedBuilds.clear();
    return changed;
  }

  /** Returns the spaces of the trees that were written since the last call. */
  public Set<Space> takeWrittenSpaces() {
    Set<Space> taken = written;
    written = new HashSet<>();
    return taken;
  }

  /** Returns a reader of the trees as they are now, which also finds one that moves later. */
  public StoreReader latest() {
    return Reading.latest(rocks, shape, moved);
  }

  /** Sets what tells how far a build is, from 0 to 1. One that has done little may start again. */
  public void measureBuildsWith(ToDoubleFunction<Build> measure) {
    shareDone = measure;
  }

  public Staging staging() {
    return staging;
  }

  /** Starts a step, and drops one that was not committed. */
  public Step begin() {
    writer.begin(shape, header.nextSlot());
    open = new Step();
    return open;
  }

  /** Any thread. */
  public @Nullable Draft draft(Consumer<RootWriter> changes) {
    // No family of a shape that is read within a view is dropped before the view closes.
    try (View _ = rocks.view()) {
      return Draft.of(rocks, shape, stepBytes, changes);
    }
  }

  /** Returns whether the next steps are likely to read from the disk. */
  public boolean wantsRehearsals() {
    return blindSteps < BLIND_STEPS_REHEARSED && rocks.reads().isCold();
  }

  /** Returns what some changes would read from the disk. */
  public List<Miss> rehearse(Consumer<RootEditor> changes) {
    List<Miss> misses = new ArrayList<>();
    changes.accept(rehearsal(misses));
    return misses;
  }

  private Rehearsal rehearsal(List<Miss> misses) {
    return new Rehearsal(rocks, stepBytes, shape, followers, writer, misses);
  }

  /** Works out a reshape for the next step that edits the shape. Any thread. */
  public void expectReshape(Forest forest, List<TreeId> empty) {
    try (View view = rocks.view()) {
      expected.set(
          new ReshapeDraft(
              view, Writes.ahead(rocks), shape, header.nextSlot(), forest, empty, staging));
    } catch (RuntimeException _) {
      // The step then does the work, and meets the same trouble if it lasts.
      expected.set(null);
    }
  }

  /** Drops the step that was not committed, if there is one. */
  public void discard() {
    open = null;
    writer.discard();
  }

  public void discardStaged() {
    Step step = begin();
    Set<TreeId> discarded = staging.trees().keySet();
    for (TreeId id : discarded) {
      Objects.requireNonNull(staging.take(writer.writes(), id))
          .all()
          .forEach(space -> writer.setTally(space, Tally.ZERO));
    }
    step.commit();
    staging.forget(discarded);
  }

  /** Gives a build's members new, empty spaces, to be filled by {@link #copy}. */
  public Build place(Build build) {
    Step step = begin();
    Map<TreeId, Spaces> spaces = new HashMap<>();
    build
        .members()
        .forEach(member ->
            spaces.put(member.id(), Spaces.allocate(member.definition(), writer::newTreeSpace)));
    writer.setTally(build.consumed(), Tally.ZERO);
    return step.commit(build.with(spaces, false));
  }

  /**
   * Adds a few source rows to a placed build. Returns the key to go on from, or null at the end.
   */
  public @Nullable Bytes copy(Build build, Bytes from, BooleanSupplier goOn) {
    try (View view = rocks.view();
        Scan scan = build.input().scan(view, new KeyRange(from, null), SpaceScan.Order.FORWARD)) {
      return slice(scan, goOn, (key, row) -> followers.of(build).follow(writer, key, null, row));
    }
  }

  /**
   * Declares that the members hold the source as of the build's start, in spaces with these
   * tallies.
   */
  public Build load(Build build, Map<TreeId, Spaces> spaces, Map<Space, Tally> tallies) {
    Step step = begin();
    tallies.forEach(writer::setTally);
    return step.commit(build.with(spaces, true));
  }

  /**
   * Brings a few pending keys of a loaded build up to date, and reads back what that wrote. Returns
   * the key to go on from, or null at the end.
   */
  public @Nullable Bytes catchUp(Build build, Bytes from, BooleanSupplier goOn) {
    var entries = new WrittenEntries();
    writer.noteIn(entries);
    try {
      Bytes next = followPending(build, from, goOn);
      entries.requireIn(rocks);
      return next;
    } finally {
      writer.noteIn(null);
    }
  }

  private @Nullable Bytes followPending(Build build, Bytes from, BooleanSupplier goOn) {
    Frozen input = build.input();
    try (View view = rocks.view();
        Scan scan = view.scan(input.images(), new KeyRange(from, null), SpaceScan.Order.FORWARD)) {
      return slice(scan, goOn, (key, image) -> bringUpToDate(writer, build, key, image));
    }
  }

  private void bringUpToDate(Writer into, Build build, Bytes key, Bytes image) {
    Frozen input = build.input();
    followers.of(build).follow(into, key, Frozen.valueOf(image), into.get(input.live(), key));
    into.writes().set(input.images(), key, null);
  }

  /** Lists what catching up would read from the disk, and returns for how many keys. */
  public int rehearseCatchUp(
      Build build, Bytes from, int mostKeys, BooleanSupplier goOn, List<Miss> misses) {
    Rehearsal rehearsal = rehearsal(misses);
    var keys = new AtomicInteger();
    var rest = new KeyRange(from, null);
    try (View view = rocks.view()) {
      return rocks
          .reads()
          .fromMemory(() -> {
            try (Scan scan = view.scan(build.input().images(), rest, SpaceScan.Order.FORWARD)) {
              while (scan.next()) {
                bringUpToDate(rehearsal, build, scan.key().copy(), scan.value().copy());
                if (keys.incrementAndGet() == mostKeys || !goOn.getAsBoolean()) {
                  break;
                }
              }
              return keys.get();
            }
          });
    } catch (Miss miss) {
      misses.add(miss);
      return keys.get();
    }
  }

  /**
   * Notes from now on which rows of a space are written, for {@link #purge}, or for null stops. A
   * {@link Draft} passes unseen, but it cannot replace or delete a row that awaits its purge.
   */
  public void watch(@Nullable Space space) {
    writer.watch(space);
  }

  /**
   * Takes the dropped values out of rows that were read since the {@link #watch} began, of a tree
   * that {@link Shape#canPurge}. No row changes for its readers or followers.
   */
  public void purge(PurgeDraft rows) {
    Step step = begin();
    try {
      rows.addTo(writer, writer.watchedKeys());
      step.commit();
    } finally {
      discard();
    }
  }

  /** Records that no row before a key, or for null no row at all, holds a dropped value. */
  public void purged(TreeId tree, @Nullable Bytes to) {
    edit(editor -> editor.purged(tree, to));
  }

  private @Nullable Bytes slice(Scan scan, BooleanSupplier goOn, BiConsumer<Bytes, Bytes> action) {
    Step step = begin();
    try {
      boolean more = scan.next();
      while (more) {
        action.accept(scan.key().copy(), scan.value().copy());
        more = scan.next();
        if (!goOn.getAsBoolean()) {
          break;
        }
      }
      step.commit();
      return more ? scan.key().copy() : null;
    } finally {
      discard();
    }
  }

  /** Has every write to these trees, and to no others, go to their new spaces too. */
  public void setMoves(List<Move> moves) {
    edit(editor -> editor.setMoves(moves));
  }

  /** Gives a few keys their present values in a move's new space. */
  public void carry(Move move, Iterator<Bytes> keys, BooleanSupplier goOn) {
    carry(keys, goOn, key -> writer.writes().set(move.to(), key, writer.get(move.from(), key)));
  }

  private void carry(Iterator<Bytes> keys, BooleanSupplier goOn, Consumer<Bytes> copy) {
    Step step = begin();
    try {
      do {
        copy.accept(keys.next());
      } while (keys.hasNext() && goOn.getAsBoolean() && writer.writes().treeBytes() < stepBytes);
      step.commit();
    } finally {
      discard();
    }
  }

  /** Ends a move whose new space holds all entries, if the shape still allows it. */
  public void finish(Move move) {
    if (shape.allows(move)) {
      Step step = begin();
      writer.setTally(move.to(), writer.tally(move.from()));
      step.edit(editor -> editor.moved(move));
      step.commit();
      moved.put(move.from(), move.to());
    }
  }

  /** From now on, writes to these absent trees also go to the spaces of their files. */
  public List<Fill> beginFills(Map<TreeId, Space> spaces, Map<TreeId, Tally> tallies) {
    Step step = begin();
    List<Fill> fills = new ArrayList<>();
    spaces.forEach((tree, to) -> {
      Spaces absent = shape.complete(tree);
      Space counted = writer.newRecordSpace();
      writer.setTally(counted, Objects.requireNonNull(tallies.get(tree)));
      fills.add(
          new Fill(tree, absent.entries(), Objects.requireNonNull(absent.changed()), to, counted));
    });
    step.edit(editor -> fills.forEach(editor::beginFill));
    step.commit();
    return fills;
  }

  /** Gives a few of the keys that were written earlier their present values there. */
  public void fill(Fill fill, Iterator<Bytes> keys, BooleanSupplier goOn) {
    carry(keys, goOn, key -> writer.pass(fill, key, writer.get(fill.from(), key)));
  }

  /**
   * Makes the trees readable if each new space has just the entries that its tree has counted, and
   * returns whether that is so.
   */
  public boolean endFills(List<Fill> fills) {
    Failpoints.reach("store.joined");
    Step step = begin();
    boolean equal =
        fills.stream()
            .allMatch(fill ->
                shape.absent.contains(fill.tree())
                    && writer.tally(fill.counted()).equals(writer.tally(fill.from())));
    for (Fill fill : fills) {
      writer.setTally(fill.to(), equal ? writer.tally(fill.counted()) : Tally.ZERO);
      writer.setTally(fill.counted(), Tally.ZERO);
    }
    step.edit(editor -> {
      fills.forEach(fill -> editor.endFill(fill, equal));
      editor.reviewAll();
    });
    step.commit();
    return equal;
  }

  public void emptyAbsent() {
    edit(ShapeEditor::emptyAbsent);
  }

  public void complete(Build build, Effort effort) {
    edit(editor -> editor.complete(build, effort));
  }

  /** Gives up a build. Its members wait until {@link #retry}. */
  public void abandon(Build build) {
    build.members().forEach(member -> heldBack.add(member.id()));
    edit(editor -> editor.abandon(build));
  }

  /** Starts to build these trees again, and any other that can be built. */
  public void retry(Collection<TreeId> trees) {
    trees.forEach(heldBack::remove);
    edit(ShapeEditor::reviewAll);
  }

  /** Returns whether a step found more builds to start than one step may. */
  public boolean hasDeferredBuilds() {
    return !deferred.isEmpty();
  }

  /** Starts some of the deferred builds. */
  public void startDeferredBuilds() {
    List<TreeId> next = deferred.stream().limit(ShapeEditor.MOST_STARTS).toList();
    edit(editor -> editor.review(next));
    next.forEach(deferred::remove);
  }

  private void edit(Consumer<ShapeEditor> edit) {
    Step step = begin();
    step.edit(edit);
    step.commit();
  }

  /** One atomic step: a caller's batch, or a piece of a build. */
  public final class Step implements Batch {

    private final List<TreeId> empty = new ArrayList<>();
    private final List<TreeId> doubted = new ArrayList<>();
    private ChangeLog log = header.log();
    private @Nullable Supplier<ShapeEditor> edit;

    private boolean droppedScratch;
    private boolean touchedRows;
    private boolean drafted;

    private Step() {}

    @Override
    public @Nullable Bytes get(TreeId root, Bytes key) {
      return writer.row(spacesOf(root), key);
    }

    @Override
    public void write(TreeId root, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
      if (edit != null) {
        throw new IllegalStateException("no row may be written after a reshape");
      }
      writer.changeRow(spacesOf(root), key, before, after, followers.of(root));
    }

    @Override
    public RootWriter amend(FreezeId freeze, Map<TreeId, TreeDef> trees) {
      requireOpen();
      var frozen =
          new FreezeWriter(
              writer, stepBytes, Objects.requireNonNull(shape.freezes.get(freeze)), trees);
      edit(editor -> editor.update(freeze, frozen.freeze()));
      return frozen;
    }

    @Override
    public boolean tryWrite(Draft draft) {
      requireOpen();
      if (edit != null || touchedRows) {
        throw new IllegalStateException("a draft needs a batch of its own");
      }
      drafted = draft.addTo(writer, shape);
      touchedRows = drafted;
      return drafted;
    }

    private Spaces spacesOf(TreeId root) {
      requireOpen();
      if (drafted) {
        throw new IllegalStateException("a draft needs a batch of its own");
      }
      touchedRows = true;
      return shape.root(root);
    }

    @Override
    public void putMeta(Bytes key, Bytes value) {
      requireOpen();
      writer.writes().set(Space.META, key, value);
    }

    @Override
    public void deleteMeta(Bytes key) {
      requireOpen();
      writer.writes().set(Space.META, key, null);
    }

    @Override
    public void putScratch(long scratch, PackedEntries entries) {
      requireOpen();
      writer.writes().setAll(Scratches.open(writer, scratch), entries);
    }

    @Override
    public void dropScratch(long scratch) {
      requireOpen();
      writer.writes().set(Space.SCRATCHES, Scratches.key(scratch), null);
      droppedScratch = true;
    }

    @Override
    public void appendLog(long position, long epochMillis, Bytes entry) {
      requireOpen();
      log = log.append(writer.writes(), position, epochMillis, entry);
    }

    @Override
    public void trimLog(long through) {
      requireOpen();
      log = log.trim(writer.writes(), rocks.reads(), through);
    }

    @Override
    public void reshape(Forest forest) {
      edit = () -> reshaped(forest);
    }

    private ShapeEditor reshaped(Forest forest) {
      ReshapeDraft ahead = expected.getAndSet(null);
      return ahead != null
              && !touchedRows
              && staging.trees().isEmpty()
              && ahead.holds(writer, shape, forest, empty)
          ? ahead.addTo(writer)
          : edited(editor -> editor.reshape(forest, staging, empty));
    }

    private void edit(Consumer<ShapeEditor> change) {
      edit = () -> edited(change);
    }

    private ShapeEditor edited(Consumer<ShapeEditor> change) {
      expected.set(null);
      var editor = new ShapeEditor(writer, shape, shareDone);
      change.accept(editor);
      return editor;
    }

    @Override
    public void vouchEmpty(TreeId tree) {
      empty.add(tree);
    }

    @Override
    public void doubt(TreeId tree) {
      doubted.add(tree);
    }

    private Build commit(Build changed) {
      edit(editor -> editor.update(changed));
      commit();
      return changed;
    }

    private void commit() {
      commit(header.appliedIndex());
    }

    @Override
    public void commit(long appliedIndex) {
      requireOpen();
      open = null;

      if (edit == null) {
        write(appliedIndex);
        return;
      }
      ShapeEditor editor = edit.get();
      doubted.forEach(editor::doubt);
      ShapeDraft draft = editor.finish(heldBack);
      Shape next = draft.finish();
      draft.write(writer.writes()).forEach(space -> writer.setTally(space, Tally.ZERO));
      Set<Space> released = draft.released();
      write(appliedIndex);
      writer.forget(released);
      staging.forget(editor.adopted());
      shape = next;
      blindSteps = 0;
      followers.release();
      followers = new Followers(next);
      deferred.addAll(editor.deferred());
      changedBuilds.addAll(draft.changedBuilds());
      // An imported family may hold trees that were not staged.
      listener.reshaped(!released.isEmpty() || !editor.adopted().isEmpty());
    }

    private void write(long appliedIndex) {
      Header next = new Header(header.format(), appliedIndex, writer.nextSlot(), log);
      writer.writes().set(Space.HEADER, Bytes.EMPTY, Wire.encode(Header.class, next));
      boolean spilled = writer.hasSpilled();
      long bytes = writer.commit();
      written.addAll(writer.changedTallies().keySet());
      header = next;
      if (writer.writes().storedReads() != storedReads) {
        storedReads = writer.writes().storedReads();
        blindSteps = 0;
      } else if (touchedRows && blindSteps < BLIND_STEPS_REHEARSED) {
        blindSteps++;
      }
      listener.written(bytes);
      if (spilled || droppedScratch) {
        listener.leftGarbage();
      }
    }

    private void requireOpen() {
      if (open != this) {
        throw new IllegalStateException("the batch was committed, or another was started");
      }
    }
  }
}
