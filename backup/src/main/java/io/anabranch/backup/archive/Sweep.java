package io.anabranch.backup.archive;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Deletes what no kept generation needs. A new base takes over pieces only from the newest finished
 * one and from later ones, so what is unused here stays unused, and a sweep is safe however late it
 * runs.
 */
public record Sweep(Archive archive) {
  /** Takes the first index of each generation that stays, oldest first. */
  public void keep(List<IndexFile> beginnings) {
    List<Generation> kept =
        beginnings.stream().map(file -> archive.generation(file.generation())).toList();
    Generation oldest = kept.getFirst();
    // Moments go first and in order, so that what a crash leaves of them can still be restored.
    Timeline.read(archive).files().stream()
        .filter(file -> file.generation() < oldest.id())
        .forEach(file -> archive.delete(file.name()));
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
    archive.list(
        folder,
        name -> {
          List<Long> numbers = Names.numbersIn(folder, name);
          if (!numbers.isEmpty() && unused.test(name, numbers)) {
            archive.delete(name);
          }
        });
  }
}
