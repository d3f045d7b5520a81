package io.anabranch.backup.archive;

import io.anabranch.base.Wire;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A backup's {@linkplain IndexFile indexes}, as they were listed once, oldest first. */
public record Timeline(Archive archive, List<IndexFile> files) {
  /** A moment, and the index that holds it. */
  public record Choice(IndexFile file, Index.Point point) {}

  /** Without them, the loss of either would pass for a backup that was shorter. */
  record Ends(IndexFile oldest, IndexFile newest) {}

  public static Timeline read(Archive archive) {
    return list(
        archive,
        archive
            .find(Names.LATEST)
            .map(bytes -> Wire.decode(Ends.class, bytes))
            .map(ends -> List.of(ends.oldest(), ends.newest()))
            .orElse(List.of()));
  }

  /** Returns the indexes that are there, with some that should be. */
  public static Timeline list(Archive archive, List<IndexFile> expected) {
    Set<IndexFile> files = new HashSet<>(expected);
    archive.list(
        Names.MOMENTS,
        name -> {
          List<Long> numbers = Names.numbersIn(Names.MOMENTS, name);
          if (numbers.size() == 5) {
            files.add(
                new IndexFile(
                    numbers.get(0),
                    numbers.get(1),
                    numbers.get(2),
                    numbers.get(3),
                    numbers.get(4)));
          }
        });
    // A deposed leader of the catalog may have written one more, whose number is then used twice.
    return new Timeline(
        archive,
        files.stream()
            .sorted(Comparator.comparingLong(IndexFile::number).thenComparing(IndexFile::name))
            .toList());
  }

  public Choice latest() {
    requireAny();
    return new Choice(files.getLast(), archive.index(files.getLast()).points().getLast());
  }

  /**
   * Returns the moment whose time is nearest before a time, unless the backup does not cover it.
   */
  public Choice at(Instant time) {
    requireAny();
    // Times need not rise from one moment to the next, since a clock can be set.
    Stream<IndexFile> around =
        files.stream()
            .filter(file -> !file.earliest().isAfter(time) && file.latest().isAfter(time));
    Optional<IndexFile> before =
        files.stream()
            .filter(file -> !file.latest().isAfter(time))
            .max(Comparator.comparing(IndexFile::latest));
    Choice choice =
        Stream.concat(around, before.stream())
            .flatMap(
                file -> archive.index(file).points().stream().map(point -> new Choice(file, point)))
            .filter(candidate -> !candidate.point().time().isAfter(time))
            .max(Comparator.comparing(candidate -> candidate.point().time()))
            .orElseThrow(
                () -> Archive.unfit("the backup begins at " + files.getFirst().earliest()));
    if (choice.point().time().isBefore(time)) {
      requireContinued(choice.file(), choice.point());
    }
    return choice;
  }

  private void requireContinued(IndexFile file, Index.Point point) {
    if (point.equals(archive.index(file).points().getLast())) {
      int place = files.indexOf(file);
      if (place == files.size() - 1) {
        throw Archive.unfit("the backup ends at " + point.time());
      }
      requireSuccessor(place);
      if (files.get(place + 1).run() != file.run()) {
        throw Archive.unfit(
            "the backup has a gap from %s to %s"
                .formatted(point.time(), files.get(place + 1).earliest()));
      }
    }
  }

  /** Returns the first index of each generation, oldest first. */
  public List<IndexFile> beginnings() {
    Map<Long, IndexFile> first = new TreeMap<>();
    files.forEach(file -> first.putIfAbsent(file.generation(), file));
    return List.copyOf(first.values());
  }

  /** Fails if an index is missing between the one at a place and the next. */
  void requireSuccessor(int place) {
    long next = files.get(place).number() + 1;
    if (files.get(place + 1).number() > next) {
      throw archive.missing(Names.MOMENTS + "*/" + Names.numbers(next) + "-*");
    }
  }

  private void requireAny() {
    if (files.isEmpty()) {
      throw Archive.unfit(
          "the backup holds nothing to restore, since its first copy was never finished");
    }
  }
}
