package io.anabranch.backup.archive;

import io.anabranch.base.SqlException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what no kept generation needs. A new base takes over pieces only from the newest finished
 * one and from later ones, so what is unused here stays unused, and a sweep is safe however late it
 * runs. In a bucket with versions it erases those of the same files, and leaves the others, which
 * may undo somebody's accident. Each is for one use.
 */
public final class Sweep {
  private final Archive archive;
  private @Nullable SqlException unerased;

  public Sweep(Archive archive) {
    this.archive = archive;
  }

  /** Takes the first index of each generation that stays, oldest first. */
  public void keep(List<IndexFile> beginnings) {
    List<Generation> kept =
        beginnings.stream().map(file -> archive.generation(file.generation())).toList();
    Generation oldest = kept.getFirst();
    // Moments go first and in order, so that what a crash leaves of them can still be restored.
    Timeline.read(archive).files().stream()
        .filter(file -> file.generation() < oldest.id())
        .forEach(file -> archive.delete(file.name()));
    erase(Names.MOMENTS, own(Names.MOMENTS, (_, numbers) -> numbers.getFirst() < oldest.id()));
    erase(Names.LATEST, Names.LATEST::equals);
    List<Generation> unlisted = unlisted(kept);
    for (String folder : List.of(Names.RECORDS, Names.GENERATIONS)) {
      delete(folder, (_, numbers) -> numbers.getFirst() < oldest.id());
    }
    for (int shard = 0; shard < oldest.bases().size(); shard++) {
      sweepBases(shard, kept, unlisted);
      sweepLog(shard, beginnings.getFirst().run(), oldest.bases().get(shard).position());
    }
    Archive.ifSound(() -> archive.index(beginnings.getFirst()))
        .map(Index::turn)
        .ifPresent(first -> {
          for (String folder : List.of(Names.TURNS, Names.ABANDONED)) {
            delete(folder, (_, numbers) -> numbers.getLast() < first);
          }
        });
    archive.deleteDrafts();
    if (unerased != null) {
      throw new SqlException(
          unerased.state(),
          "the bucket keeps versions, so deleted rows stay there and nothing is freed until the nodes may list and delete those: "
              + unerased.getMessage());
    }
  }

  /**
   * Returns the finished generations between the kept ones. They stay until they expire, since
   * their indexes may have been overlooked, or may still arrive from a deposed leader.
   */
  private List<Generation> unlisted(List<Generation> kept) {
    NavigableSet<Long> ids = new TreeSet<>();
    archive.list(Names.GENERATIONS, name -> ids.addAll(Names.numbersIn(Names.GENERATIONS, name)));
    kept.forEach(generation -> ids.remove(generation.id()));
    return ids.subSet(kept.getFirst().id(), kept.getLast().id()).stream()
        .flatMap(id -> Archive.ifSound(() -> archive.generation(id)).stream())
        .toList();
  }

  private List<String> namesOf(int shard, Generation generation) {
    Generation.Base base = generation.bases().get(shard);
    return Stream.concat(Stream.of(base.manifest()), archive.files(shard, base).pieces().stream())
        .map(blob -> Names.of(Names.bases(shard), blob))
        .toList();
  }

  private void sweepBases(int shard, List<Generation> kept, List<Generation> unlisted) {
    String folder = Names.bases(shard);
    Set<String> used = new HashSet<>();
    kept.forEach(generation -> used.addAll(namesOf(shard, generation)));
    unlisted.forEach(
        generation -> Archive.ifSound(() -> namesOf(shard, generation)).ifPresent(used::addAll));
    delete(
        folder,
        (name, numbers) -> numbers.getFirst() <= kept.getLast().id() && !used.contains(name));
  }

  private void sweepLog(int shard, long run, long through) {
    delete(
        Names.log(shard),
        (_, numbers) ->
            numbers.size() == 3
                && (numbers.getFirst() < run
                    || (numbers.getFirst() == run && numbers.getLast() <= through)));
  }

  private void delete(String folder, BiPredicate<String, List<Long>> unused) {
    Predicate<String> expired = own(folder, unused);
    archive.list(
        folder,
        name -> {
          if (expired.test(name)) {
            archive.delete(name);
          }
        });
    erase(folder, expired);
  }

  /** Selects only among the names that a backup gives. */
  private static Predicate<String> own(String folder, BiPredicate<String, List<Long>> selected) {
    return name -> {
      List<Long> numbers = Names.numbersIn(folder, name);
      return !numbers.isEmpty() && selected.test(name, numbers);
    };
  }

  /** A refusal stops no deletion, after which the bucket's own rules may still free the space. */
  private void erase(String prefix, Predicate<String> expired) {
    try {
      if (unerased == null) {
        archive.eraseVersions(prefix, expired);
      }
    } catch (SqlException e) {
      unerased = e;
    }
  }
}
