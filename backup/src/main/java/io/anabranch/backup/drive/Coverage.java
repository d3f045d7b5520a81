package io.anabranch.backup.drive;

import com.google.common.collect.Comparators;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds that can be restored.
 *
 * @param generations oldest first
 * @param age how long the backup has run
 * @param newest the last index, or null if that is damaged
 * @param lapseEnd the first time after the last {@linkplain Index.Point#lapsesBefore lapse}
 */
public record Coverage(
    List<Beginning> generations,
    IndexFile newestFile,
    Duration age,
    @Nullable Index newest,
    Instant lapseEnd) {
  /** A generation's first index, and the backup's age in it. */
  public record Beginning(IndexFile file, Duration age) {}

  /** Reads it from the store. It is empty until the first base is whole. */
  public static Optional<Coverage> read(Archive archive) {
    return of(Timeline.read(archive), file -> Optional.of(archive.index(file)));
  }

  /** Reads as much as a backup needs to go on, whatever is damaged. */
  static Optional<Coverage> salvage(Archive archive) {
    return of(
        Archive.ifSound(() -> Timeline.read(archive)).orElseGet(() -> Timeline.list(archive)),
        file -> Archive.ifSound(() -> archive.index(file)));
  }

  private static Optional<Coverage> of(
      Timeline timeline, Function<IndexFile, Optional<Index>> read) {
    List<IndexFile> files = timeline.files();
    if (files.isEmpty()) {
      return Optional.empty();
    }
    Function<List<IndexFile>, Optional<Duration>> firstAge =
        some -> some.stream().map(read).flatMap(Optional::stream).map(Index::age).findFirst();
    Duration age = firstAge.apply(files.reversed()).orElse(Duration.ZERO);
    // A later index's age only keeps the generation before it for longer.
    List<Beginning> generations =
        timeline.beginnings().stream()
            .map(file -> new Beginning(file, firstAge.apply(fromTakeover(file, files)).orElse(age)))
            .toList();
    return Optional.of(
        new Coverage(
            generations,
            files.getLast(),
            age,
            read.apply(files.getLast()).orElse(null),
            lapseEnd(files, read)));
  }

  /**
   * Returns the indexes after the last of any earlier generation, which a new leader may go on
   * with.
   */
  private static List<IndexFile> fromTakeover(IndexFile beginning, List<IndexFile> files) {
    int first = files.size();
    while (first > 0 && files.get(first - 1).generation() >= beginning.generation()) {
      first--;
    }
    return files.subList(first, files.size());
  }

  private static Instant lapseEnd(
      List<IndexFile> files, Function<IndexFile, Optional<Index>> read) {
    Instant earliest = Instant.MAX;
    for (int place = files.size() - 1; place > 0; place--) {
      IndexFile before = files.get(place - 1);
      IndexFile file = files.get(place);
      earliest = Comparators.min(earliest, file.earliest());
      if (!Timeline.areNear(before.latest(), file.earliest())
          && lapses(read.apply(before).orElse(null), read.apply(file).orElse(null))) {
        return earliest;
      }
    }
    return Instant.MIN;
  }

  private static boolean lapses(@Nullable Index before, @Nullable Index next) {
    return before == null
        || next == null
        || before.points().getLast().lapsesBefore(next.points().getFirst());
  }

  /** Returns the first time after the last gap. */
  public Instant earliest() {
    return Comparators.max(lapseEnd, startOfRun().earliest());
  }

  /** Returns the oldest index that is kept of the newest run. */
  IndexFile startOfRun() {
    return beginnings().stream()
        .filter(file -> file.run() == newestFile.run())
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether it holds any time since the catalog gave this number. */
  public boolean reaches(long number) {
    return newestFile.run() >= number;
  }

  public Instant latest() {
    return newest == null ? newestFile.earliest() : newest.points().getLast().time();
  }

  boolean holds(long stamp) {
    return newest != null && newest.points().getLast().stamp() >= stamp;
  }

  List<IndexFile> beginnings() {
    return generations.stream().map(Beginning::file).toList();
  }

  static Coverage after(@Nullable Coverage before, IndexFile file, Index index) {
    List<Beginning> generations = new ArrayList<>(before == null ? List.of() : before.generations);
    if (generations.isEmpty() || generations.getLast().file().generation() < file.generation()) {
      generations.add(new Beginning(file, index.age()));
    }
    Instant lapseEnd =
        before == null || lapses(before.newest, index)
            ? file.earliest()
            : Comparators.min(before.lapseEnd, file.earliest());
    return new Coverage(List.copyOf(generations), file, index.age(), index, lapseEnd);
  }

  /** Leaves out the generations whose successor already reaches back far enough. */
  Coverage keeping(Duration keep) {
    Duration oldestNeeded = age.minus(keep);
    int first = 0;
    while (first + 1 < generations.size()
        && generations.get(first + 1).age().compareTo(oldestNeeded) <= 0) {
      first++;
    }
    return new Coverage(
        List.copyOf(generations.subList(first, generations.size())),
        newestFile,
        age,
        newest,
        lapseEnd);
  }
}
