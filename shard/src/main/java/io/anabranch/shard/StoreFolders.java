package io.anabranch.shard;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.base.Loop;
import io.anabranch.net.Done;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of a replica's store. A snapshot becomes the next numbered folder in one rename, and
 * the highest number is the store, so a crash leaves the old store or the new one.
 */
final class StoreFolders {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolders.class);
  private static final String PREFIX = "store-";
  private static final String DISCARDED = "discarded";
  private static final String DOUBTED = "doubted";
  private static final String DAMAGED = "damaged-store";

  private final Path parent;
  private final Path aside;
  private final Storage storage;
  private final Loop loop;

  StoreFolders(Path parent, Storage storage, Loop loop) {
    this.parent = parent;
    this.aside = parent.resolve(DAMAGED);
    this.storage = storage;
    this.loop = loop;
  }

  /**
   * Opens the newest store that is sound, and only then deletes the older ones. One that is damaged
   * is set aside. If none is left the store is empty, and the leader will send another.
   */
  Store open() {
    boolean heldDamaged = holdsDamaged();
    Store store = openNewest();
    if (!heldDamaged || store.appliedIndex() > 0 || Files.exists(aside.resolve(DISCARDED))) {
      return store;
    }
    // Nothing has replaced it, and the read error that had it set aside may have passed.
    store.abandon();
    try {
      DurableFiles.move(aside, folder(newestIn(parent) + 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return openNewest();
  }

  /** Returns how far a closed replica has applied, unless damage hides that. It writes nothing. */
  static OptionalLong appliedIndexIn(Path parent, Storage storage) throws IOException {
    Path folder = parent.resolve(PREFIX + newestIn(parent));
    if (Files.exists(parent.resolve(DAMAGED)) || Files.exists(folder.resolve(DISCARDED))) {
      return OptionalLong.empty();
    }
    return appliedIndexOf(folder, storage);
  }

  private static OptionalLong appliedIndexOf(Path folder, Storage storage) {
    try {
      return OptionalLong.of(Files.exists(folder) ? storage.appliedIndexIn(folder) : 0);
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.DAMAGED) {
        throw e;
      }
      LOG.error("The store in {} is damaged", folder, e);
      return OptionalLong.empty();
    }
  }

  private Store openNewest() {
    try {
      DurableFiles.createFolder(parent);
      Path folder = folder(newestIn(parent));
      boolean existed = Files.exists(folder);
      if (Files.exists(folder.resolve(DISCARDED))) {
        LOG.warn("{} was given up before the restart, and is moved to {}", folder, aside);
        return setAsideAndOpen();
      }
      try {
        Store store = storage.open(folder, loop);
        deleteOld();
        return store;
      } catch (StoreException e) {
        if (e.kind() != StoreException.Kind.DAMAGED || !existed) {
          throw e;
        }
        return replaceDamaged(e);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets the newest store aside, which must be closed, and opens what is left. */
  Store replaceDamaged(StoreException damage) {
    LOG.error("The store in {} is damaged, and is moved to {}", parent, aside, damage);
    return setAsideAndOpen();
  }

  private Store setAsideAndOpen() {
    try {
      DurableFiles.delete(aside);
      DurableFiles.move(folder(newestIn(parent)), aside);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return openNewest();
  }

  /** Keeps a restart from using the present store. */
  Done markDiscarded(String reason) {
    try {
      DurableFiles.write(
          folder(newestIn(parent)).resolve(DISCARDED), reason.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      LOG.warn("Could not mark the store in {} as given up", parent, e);
    }
    return Done.DONE;
  }

  /**
   * Returns to a store that 0.4.0 gave up, unless another has come as far. That release let branch
   * replicas without rows outvote sound ones, and its marks give no reason. It may have been right,
   * so the store is {@linkplain #isDoubted doubted}.
   */
  void takeBackOutvoted() {
    try {
      if (!Files.exists(parent)) {
        return;
      }
      if (hasEmptyMark(aside) && indexOrZero(aside) > indexOrZero(folder(newestIn(parent)))) {
        DurableFiles.move(aside, folder(newestIn(parent) + 1));
      }
      Path newest = folder(newestIn(parent));
      if (hasEmptyMark(newest)) {
        LOG.warn("{} is used again, though an earlier release gave it up", newest);
        DurableFiles.move(newest.resolve(DISCARDED), newest.resolve(DOUBTED));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the present store is to serve only for lack of another. */
  boolean isDoubted() {
    try {
      return Files.exists(folder(newestIn(parent)).resolve(DOUBTED));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Done endDoubt() {
    try {
      Files.deleteIfExists(folder(newestIn(parent)).resolve(DOUBTED));
    } catch (IOException e) {
      LOG.warn("The next start will doubt the store in {} again", parent, e);
    }
    return Done.DONE;
  }

  private static boolean hasEmptyMark(Path store) throws IOException {
    Path mark = store.resolve(DISCARDED);
    return Files.exists(mark) && Files.size(mark) == 0;
  }

  private long indexOrZero(Path store) {
    return appliedIndexOf(store, storage).orElse(0);
  }

  /** Returns how much disk the stores take, the one that was set aside included. */
  long bytes() {
    try {
      return Folders.bytes(aside) + Folders.bytes(folder(newestIn(parent)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes an empty store the newest, and opens it. */
  Store adoptEmpty() {
    return adopt(Folders.create(parent.resolve("empty-store")));
  }

  boolean holdsDamaged() {
    return Files.exists(aside);
  }

  /**
   * Deletes the store that was set aside. Until it is replaced, it may hold the only copy of rows.
   */
  Done deleteDamaged() {
    try {
      DurableFiles.delete(aside);
    } catch (IOException e) {
      LOG.warn("Could not delete {}; the next start will try again", aside, e);
    }
    return Done.DONE;
  }

  /** Makes a snapshot the store, and opens it. One that does not open is deleted. */
  Store adopt(Path snapshot) {
    try {
      Path folder = folder(newestIn(parent) + 1);
      DurableFiles.move(snapshot, folder);
      try {
        return storage.open(folder, loop);
      } catch (RuntimeException e) {
        // It is moved first, since a crash could leave part of it to be taken for the store.
        DurableFiles.move(folder, snapshot);
        DurableFiles.delete(snapshot);
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes every store but the newest. They must be closed. */
  void deleteOld() {
    try {
      long newest = newestIn(parent);
      for (long number : numbersIn(parent)) {
        if (number < newest) {
          DurableFiles.delete(folder(number));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long newestIn(Path parent) throws IOException {
    return numbersIn(parent).stream().max(Long::compare).orElse(1L);
  }

  private static List<Long> numbersIn(Path parent) throws IOException {
    try (Stream<Path> children = Files.list(parent)) {
      return children
          .map(child -> child.getFileName().toString())
          .filter(name -> name.matches(PREFIX + "\\d+"))
          .map(name -> Long.parseLong(name.substring(PREFIX.length())))
          .toList();
    }
  }

  private Path folder(long number) {
    return parent.resolve(PREFIX + number);
  }
}
