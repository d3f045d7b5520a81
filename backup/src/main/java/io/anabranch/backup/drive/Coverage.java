package io.anabranch.backup.drive;

import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds that can be restored.
 *
 * @param generations oldest first
 * @param newest the last index
 */
public record Coverage(List<Beginning> generations, IndexFile newestFile, Index newest) {
  /** A generation's first index, and the backup's age in it. */
  public record Beginning(IndexFile file, Duration age) {}

  /** Reads it from the store. It is empty until the first base is whole. */
  public static Optional<Coverage> read(Archive archive) {
    Timeline timeline = Timeline.read(archive);
    if (timeline.files().isEmpty()) {
      return Optional.empty();
    }
    IndexFile last = timeline.files().getLast();
    return Optional.of(
        new Coverage(
            timeline.beginnings().stream()
                .map(file -> new Beginning(file, archive.index(file).age()))
                .toList(),
            last,
            archive.index(last)));
  }

  /** Returns the first time after the last gap. */
  public Instant earliest() {
    return beginnings().stream()
        .filter(file -> file.run() == newestFile.run())
        .findFirst()
        .orElseThrow()
        .earliest();
  }

  /** Returns whether it holds any time since the catalog gave this number. */
  public boolean reaches(long number) {
    return newestFile.run() >= number;
  }

  public Instant latest() {
    return newest.points().getLast().time();
  }

  List<IndexFile> beginnings() {
    return generations.stream().map(Beginning::file).toList();
  }

  static Coverage after(@Nullable Coverage before, IndexFile file, Index index) {
    List<Beginning> generations = new ArrayList<>(before == null ? List.of() : before.generations);
    if (generations.isEmpty() || generations.getLast().file().generation() < file.generation()) {
      generations.add(new Beginning(file, index.age()));
    }
    return new Coverage(List.copyOf(generations), file, index);
  }

  /** Leaves out the generations whose successor already reaches back far enough. */
  Coverage keeping(Duration keep) {
    Duration oldestNeeded = newest.age().minus(keep);
    int first = 0;
    while (first + 1 < generations.size()
        && generations.get(first + 1).age().compareTo(oldestNeeded) <= 0) {
      first++;
    }
    return new Coverage(
        List.copyOf(generations.subList(first, generations.size())), newestFile, newest);
  }
}
