package io.anabranch.backup.archive;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.Done;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads every file that any moment of a backup needs, and notes those that are missing or damaged,
 * or that do not fit together.
 */
public final class ReadBack {
  private static final int MOST_PROBLEMS = 100;

  private final Archive archive;
  private final LogCursor.Opener logs;
  private final AtomicLong files = new AtomicLong();
  private final Set<String> problems = new LinkedHashSet<>();

  public ReadBack(Archive archive, LogCursor.Opener logs) {
    this.archive = archive;
    this.logs = logs;
  }

  /** Returns how many files have been found sound so far. Any thread. */
  public long files() {
    return files.get();
  }

  /** Returns the problems, or throws if the store fails. */
  public List<String> run() {
    read(() -> Timeline.read(archive)).ifPresent(this::check);
    return List.copyOf(problems);
  }

  private void check(Timeline timeline) {
    IntStream.range(0, timeline.files().size() - 1)
        .forEach(place ->
            attempt(() -> {
              timeline.requireSuccessor(place);
              return Done.DONE;
            }));
    for (IndexFile first : timeline.beginnings()) {
      checkGeneration(
          first.generation(),
          timeline.files().stream()
              .filter(file -> file.generation() == first.generation())
              .toList());
    }
  }

  private void checkGeneration(long id, List<IndexFile> indexes) {
    Set<Blob> records = new HashSet<>();
    Map<Integer, Long> ends = new HashMap<>();
    Optional<Index> last = Optional.empty();
    for (IndexFile file : indexes) {
      last = read(() -> archive.index(file));
      for (Index.Point point : last.map(Index::points).orElse(List.of())) {
        records.addAll(List.of(point.counters(), point.records()));
        for (int shard = 0; shard < point.positions().size(); shard++) {
          ends.merge(shard, point.positions().get(shard), Math::max);
        }
      }
    }
    records.forEach(blob -> read(() -> archive.blob(Names.RECORDS, blob)));
    List<Generation.Base> bases = read(() -> archive.generation(id).bases()).orElse(List.of());
    for (int shard = 0; shard < bases.size(); shard++) {
      Optional<LogEnd> end =
          checkShard(
              shard, bases.get(shard), indexes.getFirst().run(), ends.getOrDefault(shard, 0L));
      if (end.isPresent()
          && last.isPresent()
          && last.get().saved().get(shard).contradicts(end.get())) {
        note(archive.unfitting(indexes.getLast().name(), "the base and the log of shard " + shard));
      }
    }
  }

  /** Returns the end to which the log leads from the base, unless something is wrong on the way. */
  private Optional<LogEnd> checkShard(int shard, Generation.Base base, long run, long through) {
    Optional<BaseFiles> manifest = read(() -> archive.files(shard, base));
    for (Blob piece : manifest.map(BaseFiles::pieces).orElse(List.of())) {
      read(() -> archive.blob(Names.bases(shard), piece));
    }
    Optional<LogCursor> cursor = manifest.map(logs::at);
    for (LogFile file :
        attempt(() -> archive.log(shard, run, base.position(), through)).orElse(List.of())) {
      Optional<Bytes> entries = read(() -> archive.entries(file));
      cursor = cursor.flatMap(from -> entries.flatMap(sound -> follow(from, file, sound, through)));
    }
    return cursor.map(LogCursor::end);
  }

  private Optional<LogCursor> follow(LogCursor from, LogFile file, Bytes entries, long through) {
    return attempt(() ->
        from.past(entries, through)
            .filter(reached -> reached.end().position() == Math.min(file.last(), through))
            .orElseThrow(() -> archive.unfitting(file.name(), "the base and the log before it")));
  }

  private <T> Optional<T> read(Supplier<T> oneFile) {
    Optional<T> content = attempt(oneFile);
    content.ifPresent(_ -> files.incrementAndGet());
    return content;
  }

  private <T> Optional<T> attempt(Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      note(e);
      return Optional.empty();
    }
  }

  private void note(SqlException problem) {
    if (problems.size() < MOST_PROBLEMS) {
      problems.add(problem.getMessage());
    }
  }
}
