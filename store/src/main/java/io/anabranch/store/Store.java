package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.budget.Priority;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.sst.Layers;
import io.anabranch.store.tree.Draft;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's data. It has no write-ahead log of its own: after a crash it opens at some earlier
 * batch, and the Raft log replays the rest. Methods are for the shard's loop unless they say
 * otherwise, and none that the loop calls waits for the disk, except a batch that is larger than
 * the write buffers.
 */
public interface Store extends StoreReader, AutoCloseable {
  long appliedIndex();

  /** Returns the index that a crash cannot undo. Any thread. */
  long durableIndex();

  /** Makes what is committed durable. Blocks, so not for the loop. */
  void flush();

  /** Starts a batch, and drops one that was not committed. */
  Batch batch();

  /** Returns what keeps the loop's reads off the disk. Any thread. */
  LoopReads reads();

  /** Returns whether the next batches are worth a {@link #rehearse rehearsal}. */
  boolean wantsRehearsals();

  /**
   * Fetches what a later batch with these changes will read, and changes nothing. Returns the end
   * of that, or null if memory has it all. A row that memory lacks shows as absent.
   */
  @Nullable CompletableFuture<?> rehearse(Consumer<RootEditor> changes);

  /**
   * Works out the writes of some changes for a later batch, or returns null if they depend on what
   * is stored, as those of a unique index do. Any thread.
   */
  @Nullable Draft draft(Consumer<RootWriter> changes);

  /**
   * Does ahead most of the work of the next {@link Batch#reshape}, if that is given this very
   * forest and vouches for these trees. It never changes what the batch does. Any thread.
   */
  void expectReshape(Forest forest, List<TreeId> vouchedEmpty);

  /**
   * Sets entries of a scratch outside any batch, or returns false if the scratch does not exist. A
   * crash keeps them if it keeps any batch that commits later. Any thread, while no batch drops it.
   */
  boolean putScratchEarly(long scratch, PackedEntries entries);

  /** Drops a batch that failed. Call it before any read, since a large one has written early. */
  void discardBatch();

  Snapshot snapshot();

  /** Any thread. */
  Forest forest();

  BuildProgress progress(TreeId tree);

  /** Sets what runs on the loop whenever a build changes phase, or a tree arrives. */
  void onProgress(Runnable listener);

  /**
   * Sets the priority of this store's builds, including those under way. It is {@link
   * Priority#AWAITED} when the store opens. Any thread.
   */
  void prioritizeBuilds(Priority priority);

  /**
   * Stops the builds of these trees, and lets all others go on. A build keeps the ranges that it
   * has finished, as it does across a restart. None is paused when the store opens.
   */
  void pauseBuilds(Set<TreeId> trees);

  /**
   * Says that a copy of so many bytes is on its way, and that builds may follow it at once. If it
   * is large, the builder rehearses meanwhile. Blocks.
   */
  void expectCopy(long bytes);

  /** Returns whether every tree is built and all unused disk is freed. Any thread. */
  boolean settled();

  /** Returns the bytes of disk that a tree takes. Any thread, while a snapshot is open. */
  long diskBytes(TreeId tree);

  /**
   * Returns work for another thread that checks, on the disk, each block of the files that hold
   * some complete trees. It throws {@link StoreException} for damage, and ends early once it is not
   * wanted.
   */
  Runnable fileCheck(Set<TreeId> trees, BooleanSupplier wanted);

  /** Returns about the size of a {@link #checkpoint}. */
  long fileBytes();

  /**
   * Returns the bytes that builds through files have read since the store opened, but for those
   * that were given up.
   */
  long builtBytes();

  long freeDiskBytes();

  LogExtent logExtent();

  /** Returns entries from a position on, at least one if it is held. Any thread. */
  List<Bytes> readLog(long from, int maxBytes);

  /** Returns the position through which the log must be trimmed to meet both limits. */
  long trimPoint(long maxBytes, long oldestEpochMillis);

  /** Opens another store, which shares the node's memory and builders with this one. Blocks. */
  Store openBeside(Path folder, Loop loop);

  /** Links a consistent copy into a new folder and returns its applied index. Blocks. */
  long checkpoint(Path folder);

  /**
   * Returns whether a failed write to the disk has stopped the store until it is replaced.
   *
   * @throws StoreException if damage has stopped it
   */
  boolean wedged();

  /**
   * Returns whether background work has met damage since the last call. It may have been in that
   * work's own scratch files, so the store's are only under suspicion.
   */
  boolean takeSuspicion();

  /** Like {@link #checkpoint}, but of only what is durable, so it works when wedged. Blocks. */
  long salvage(Path folder);

  /**
   * Makes a copy for {@link #openDonor}, of the complete trees and nothing else. Returns those of
   * the meta keys that the store had at that moment, with their values. Blocks.
   */
  default Map<Bytes, Bytes> export(Path folder, List<Bytes> metaKeys) {
    return exportInParts(folder, metaKeys).meta();
  }

  /** Does the same, and says which of the files can come later. */
  Exported exportInParts(Path folder, List<Bytes> metaKeys);

  /** What an export holds. The files of no part are few enough to be copied in a moment. */
  record Exported(Map<Bytes, Bytes> meta, List<ExportPart> parts) {}

  /**
   * Opens a copy of another store's checkpoint, to take trees from, unless any block is damaged.
   * Blocks.
   */
  default Donor openDonor(Path folder) {
    return openDonor(folder, Set.of());
  }

  /** Does not read again the named files, which have passed a {@link FileCheck}. */
  Donor openDonor(Path folder, Set<String> verifiedFiles);

  /**
   * Opens an export that lacks some of its parts. Its files are spread over the folders, and have
   * all passed a {@link FileCheck}. Blocks.
   */
  Donor openPartialDonor(List<Path> folders);

  /** Files of absent trees that are in the store, and wait for {@link #complete}. */
  interface Arrival {
    /**
     * Adds the writes that the trees have taken, and durably makes them readable. Returns false,
     * and leaves them absent, if that does not give just the entries that they have counted. For
     * code that the scheduler spawned, and one arrival at a time.
     */
    boolean complete();
  }

  /** Makes each absent tree an empty one, in the freezes too, since its files will never come. */
  void emptyAbsentTrees();

  /** Another store's checkpoint. */
  interface Donor extends AutoCloseable {
    /**
     * Takes complete trees, without copying rows, and durably holds them under new ids (the map's
     * values) until a reshape names those ids or {@link Store#discardStaged} is called. Blocks.
     */
    default void stage(Map<TreeId, TreeId> trees) {
      stage(trees, Set.of());
    }

    /** Does the same, but takes some of the donor's trees as {@linkplain #absentTrees absent}. */
    void stage(Map<TreeId, TreeId> trees, Set<TreeId> absent);

    /**
     * Takes the files of absent trees (the map's values). They may be of any moment since those
     * were staged, as long as the trees have had all writes up to it. Blocks.
     */
    Arrival bring(Map<TreeId, TreeId> trees);

    /**
     * Does the same for the trees of one family, whose files come partly from the checkpoint that
     * they were staged from. The arrival fails if those do not fit together. Blocks.
     */
    Arrival bring(Share own, Donor staged, Share ofStaged, Layers.Mix mix);

    /**
     * What a donor gives to a family.
     *
     * @param files the folder that has its part of that
     */
    record Share(Map<TreeId, TreeId> trees, Path files) {}

    @Override
    void close();
  }

  /** Returns the ids that a donor has staged and no reshape has named yet. */
  Set<TreeId> staged();

  void discardStaged();

  /** Closes without flushing, which leaves what a crash would. Any thread. */
  void abandon();

  /** Flushes and closes. Readers that are still open fail from then on. Blocks. Any thread. */
  @Override
  void close();
}
