package io.anabranch.shard.state;

import io.anabranch.net.Mark;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.Batch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * How far each shard's log must reach for this one's to be right, and what came of comparing them.
 * It is kept for each database, so that a branch which is torn stops no other.
 */
public final class SharedHistory {
  /**
   * The latest comparison with another shard. This shard's own entry says when the last round of
   * them began.
   *
   * @param term the latest in which the other shard had judged what this one knows of it
   * @param lacking the databases in which the other knows of more than this shard has
   */
  public record Comparison(long term, List<DatabaseId> lacking) {
    static final Comparison NONE = new Comparison(0, List.of());
  }

  /** One shard's part of a database. */
  public record Part(DatabaseId database, int shard) {}

  final MetaTable<Part, Mark> marks = new MetaTable<>('H', Part.class, Mark.class);
  final MetaTable<Integer, Comparison> comparisons =
      new MetaTable<>('J', Integer.class, Comparison.class);

  /** Returns what is known of another shard, or this one's last conclusion of a shared commit. */
  public Mark mark(DatabaseId database, int shard) {
    return Objects.requireNonNullElse(marks.get(new Part(database, shard)), Mark.START);
  }

  public Map<DatabaseId, Mark> marksOf(int shard) {
    var found = new LinkedHashMap<DatabaseId, Mark>();
    marks
        .all()
        .forEach((part, mark) -> {
          if (part.shard() == shard) {
            found.put(part.database(), mark);
          }
        });
    return found;
  }

  public Stream<DatabaseId> databases() {
    return marks.all().keySet().stream().map(Part::database);
  }

  public Comparison comparisonWith(int shard) {
    return Objects.requireNonNullElse(comparisons.get(shard), Comparison.NONE);
  }

  public Map<Integer, Comparison> comparisons() {
    return comparisons.all();
  }

  void witness(Batch batch, DatabaseId database, Map<Integer, Mark> seen) {
    seen.forEach((shard, mark) -> {
      if (mark.isAfter(mark(database, shard))) {
        marks.put(batch, new Part(database, shard), mark);
      }
    });
  }

  /** Comparisons that cross on their way into the log take none back. */
  void compared(Batch batch, int shard, Comparison found) {
    long term = Math.max(found.term(), comparisonWith(shard).term());
    comparisons.put(batch, shard, new Comparison(term, found.lacking()));
  }

  void waive(Batch batch, int shard, List<DatabaseId> databases) {
    databases.forEach(database -> marks.remove(batch, new Part(database, shard)));
  }

  void purge(Batch batch, DatabaseId database) {
    marks.all().keySet().stream()
        .filter(part -> part.database().equals(database))
        .toList()
        .forEach(part -> marks.remove(batch, part));
  }
}
