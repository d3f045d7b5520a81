package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Sorts any number of rows in bounded memory, by spilling sorted runs to disk. With no keys, it
 * keeps them in order of arrival.
 */
public final class Sorter {
  /** Bounds the open files and read buffers of one sort. */
  private static final int MOST_RUNS = 64;

  /** A sort of ordinary rows must be able to finish while others hold all the memory. */
  private static final int UNCOUNTED_HEAD_BYTES = 4 << 20;

  private final Execution execution;
  private final List<Type> types;
  private final RowOrder order;
  private final long limit;
  private final Room room;
  private final List<List<Object>> rows = new ArrayList<>();
  private final List<SpillFile> runs = new ArrayList<>();
  private final RowSource cleanup;

  /** Sorts rows of these types, of which only the first {@code limit} are needed. */
  public Sorter(Execution execution, List<Type> types, RowOrder order, long limit) {
    this.execution = execution;
    this.types = types;
    this.order = order;
    this.limit = limit;
    this.room = new Room(execution);
    this.cleanup = execution.owning(RowSource.EMPTY, this::free);
  }

  /** Reads all of the input, and returns it in order. */
  public static RowSource sort(
      Execution execution, RowSource input, List<Type> types, RowOrder order, long limit) {
    Sorter sorter = new Sorter(execution, types, order, limit);
    input.drain(sorter::add);
    return sorter.finish();
  }

  public void add(List<Object> row) {
    execution.checkCancelled();
    rows.add(row);
    if (!room.tryHold(row)) {
      runs.add(write(sortHeld()));
      forgetHeld();
      if (runs.size() == MOST_RUNS) {
        mergeRuns();
      }
    } else if (rows.size() > 1024 && rows.size() / 2 > limit) {
      rows.sort(order);
      List<List<Object>> kept = List.copyOf(rows.subList(0, (int) limit));
      forgetHeld();
      kept.forEach(this::add);
    }
  }

  public RowSource finish() {
    List<RowSource> sources = new ArrayList<>(readRuns());
    sources.add(sortHeld());
    return cleanup.feeding(RowSource.merge(sources, order));
  }

  private RowSource sortHeld() {
    rows.sort((left, right) -> {
      execution.checkCancelled();
      return order.compare(left, right);
    });
    return RowSource.of(rows).slice(0, limit);
  }

  private void forgetHeld() {
    rows.clear();
    room.clear();
  }

  private void mergeRuns() {
    SpillFile merged = write(RowSource.merge(readRuns(), order).slice(0, limit));
    runs.forEach(SpillFile::close);
    runs.clear();
    runs.add(merged);
    room.clear();
  }

  /** A merge by keys holds a row of each run. */
  private List<RowSource> readRuns() {
    long heads = order.keys().isEmpty() ? 0 : runs.stream().mapToLong(SpillFile::longestRow).sum();
    if (heads > UNCOUNTED_HEAD_BYTES) {
      room.hold(heads, "a sort of long rows");
    }
    return runs.stream().map(SpillFile::read).toList();
  }

  private SpillFile write(RowSource sorted) {
    SpillFile.requireRoomFor(runs.stream().mapToLong(SpillFile::bytes).sum());
    return SpillFile.of(execution, types, sorted);
  }

  private void free() {
    room.close();
    runs.forEach(SpillFile::close);
  }
}
