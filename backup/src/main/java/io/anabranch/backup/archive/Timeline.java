package io.anabranch.backup.archive;

import io.anabranch.base.SqlException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A backup's {@linkplain IndexFile indexes}, as they were listed once, oldest first. */
public record Timeline(Archive archive, List<IndexFile> files) {
  /** For so long a moment stands for the times after it, whatever has been written since. */
  private static final Duration REACH = Duration.ofSeconds(10);

  /** A moment, and the index that holds it. */
  public record Choice(IndexFile file, Index.Point point) {}

  /** Without them, the loss of either would pass for a backup that was shorter. */
  record Ends(IndexFile oldest, IndexFile newest) {}

  /** Returns the indexes that are there, with the two ends that should be. */
  public static Timeline read(Archive archive) {
    Optional<Ends> noted = archive.ends();
    IndexList.Builder files = listed(archive);
    noted.ifPresent(ends -> expected(archive, ends, files.build()).forEach(files::add));
    return new Timeline(archive, files.build());
  }

  /**
   * An end may have expired since it was noted: during the listing, or before a write that had
   * timed out brought the note back.
   */
  private static List<IndexFile> expected(Archive archive, Ends ends, List<IndexFile> listed) {
    if (listed.isEmpty() || listed.getFirst().number() <= ends.oldest().number()) {
      return List.of(ends.oldest(), ends.newest());
    }
    Ends now = archive.ends().orElse(ends);
    boolean late = now.newest().number() + 1 < listed.getLast().number();
    return late || !now.oldest().equals(ends.oldest())
        ? List.of()
        : List.of(ends.oldest(), ends.newest());
  }

  /** Returns only the indexes that are there. */
  public static Timeline list(Archive archive) {
    return new Timeline(archive, listed(archive).build());
  }

  private static IndexList.Builder listed(Archive archive) {
    var files = new IndexList.Builder();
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
    return files;
  }

  public Choice latest() {
    requireAny();
    return new Choice(files.getLast(), archive.index(files.getLast()).points().getLast());
  }

  public static boolean areNear(Instant one, Instant other) {
    return Duration.between(one, other).abs().compareTo(REACH) <= 0;
  }

  /**
   * Returns the last moment at or before a time, unless the backup does not cover it. A clock that
   * was set back shows a time twice, and the first then counts, which holds no later write.
   */
  public Choice at(Instant time) {
    requireAny();
    if (files.getLast().latest().equals(time) && latest().point().time().equals(time)) {
      return latest();
    }
    Choice choice = firstPassing(time).orElseGet(() -> nearestBefore(time));
    if (choice.point().time().isBefore(time)) {
      requireContinued(choice, time);
    }
    return choice;
  }

  /** Returns the first moment from which the clock ran through a time to the next, with no jump. */
  private Optional<Choice> firstPassing(Instant time) {
    for (int place = 0; place < files.size(); place++) {
      IndexFile file = files.get(place);
      IndexFile following = files.get(Math.min(place + 1, files.size() - 1));
      if (file.earliest().isAfter(time)
          || !(file.latest().isAfter(time) || following.earliest().isAfter(time))) {
        continue;
      }
      List<Index.Point> points = archive.index(file).points();
      for (int i = 0; i < points.size(); i++) {
        Instant from = points.get(i).time();
        Instant to = i + 1 < points.size() ? points.get(i + 1).time() : following.earliest();
        if (!from.isAfter(time) && to.isAfter(time) && areNear(from, to)) {
          return Optional.of(new Choice(file, points.get(i)));
        }
      }
    }
    return Optional.empty();
  }

  private Choice nearestBefore(Instant time) {
    Stream<IndexFile> around =
        files.stream()
            .filter(file -> !file.earliest().isAfter(time) && file.latest().isAfter(time));
    Optional<IndexFile> before =
        files.stream()
            .filter(file -> !file.latest().isAfter(time))
            .max(Comparator.comparing(IndexFile::latest));
    return Stream.concat(around, before.stream())
        .flatMap(
            file -> archive.index(file).points().stream().map(point -> new Choice(file, point)))
        .filter(candidate -> !candidate.point().time().isAfter(time))
        .max(Comparator.comparing(candidate -> candidate.point().time()))
        .orElseThrow(() -> Archive.unfit("the backup begins at " + files.getFirst().earliest()));
  }

  private void requireContinued(Choice choice, Instant time) {
    Index.Point point = choice.point();
    boolean near = areNear(point.time(), time);
    List<Index.Point> points = archive.index(choice.file()).points();
    List<Index.Point> later = points.subList(points.lastIndexOf(point) + 1, points.size());
    if (later.isEmpty()) {
      int place = files.indexOf(choice.file());
      if (place == files.size() - 1) {
        throw Archive.unfit("the backup ends at " + point.time());
      }
      requireSuccessor(place);
      IndexFile next = files.get(place + 1);
      if (next.run() != choice.file().run()) {
        throw gap(point.time(), next.earliest());
      }
      later = near ? later : archive.index(next).points();
    }
    if (!near && point.lapsesBefore(later.getFirst())) {
      throw gap(point.time(), later.getFirst().time());
    }
  }

  private static SqlException gap(Instant from, Instant to) {
    return Archive.unfit("the backup has a gap from %s to %s".formatted(from, to));
  }

  /** Returns the first index of each generation, oldest first. */
  public List<IndexFile> beginnings() {
    Map<Long, IndexFile> first = new TreeMap<>();
    files.forEach(file -> first.putIfAbsent(file.generation(), file));
    return List.copyOf(first.values());
  }

  /**
   * Fails unless a run has all its indexes between two, and each generation among them has all that
   * its last moment needs.
   */
  public void requireWhole(IndexFile first, IndexFile last) {
    var lastOfEach = new TreeMap<Long, IndexFile>();
    long next = first.number();
    for (IndexFile file : files) {
      if (file.run() == last.run()
          && file.number() >= first.number()
          && file.number() <= last.number()) {
        if (file.number() > next) {
          throw missing(next);
        }
        next = file.number() + 1;
        lastOfEach.put(file.generation(), file);
      }
    }
    lastOfEach.tailMap(first.generation()).values().forEach(archive::requireRestorable);
  }

  private SqlException missing(long number) {
    return archive.missing(Names.MOMENTS + "*/" + Names.numbers(number) + "-*");
  }

  /** Fails if an index is missing between the one at a place and the next. */
  void requireSuccessor(int place) {
    long next = files.get(place).number() + 1;
    if (files.get(place + 1).number() > next) {
      throw missing(next);
    }
  }

  private void requireAny() {
    if (files.isEmpty()) {
      throw Archive.unfit(
          "the backup holds nothing to restore, since its first copy was never finished");
    }
  }
}
