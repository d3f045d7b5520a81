package io.anabranch.store.build;

import io.anabranch.base.Caching;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.sst.MergeScan;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Tally;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** One thread's pass over some entries, and the files that it writes. */
final class Task implements AutoCloseable {
  private static final int BYTES_PER_REPORT = 4 << 20;

  /** Longer runs spare a whole pass over entries that come in no order, and others little. */
  private static final int WEIGHT_OF_DISORDER = 16;

  /**
   * What the files are for, and how they are written.
   *
   * @param name starts the name of each
   * @param markBytes how finely a merge of them can be split
   */
  record Spec(Build build, String name, Caching caching, long markBytes) {}

  private final Spec spec;
  private final TaskContext context;
  private final BuildMemory.Share memory = BuildMemory.OF_PROCESS.share();
  private final Map<Output, FileSink> files = new LinkedHashMap<>();
  private final Map<Output, Sorter> sorters = new LinkedHashMap<>();
  private final Map<Output, Tally.Counter> counters = new HashMap<>();

  /** Each sorting member's claim on the memory. */
  private final Map<Integer, Integer> weights = new HashMap<>();

  private Task(Spec spec, TaskContext context) {
    this.spec = spec;
    this.context = context;
  }

  /** Gives every entry of a scan to a sink, and finishes the files. */
  static Product run(
      Spec spec, TaskContext context, Supplier<MergeScan> entries, Function<Task, Sink> sink) {
    return BuildMemory.OF_PROCESS.run(() -> {
      try (Task task = new Task(spec, context);
          MergeScan scan = entries.get()) {
        return task.drain(scan, sink.apply(task));
      }
    });
  }

  TaskContext context() {
    return context;
  }

  /** Returns the sink of an output whose entries come in order. */
  Sink ordered(Output output) {
    return counted(output, file(output));
  }

  /** Returns the sink of an output whose entries come in any order. */
  Sink sorted(Output output) {
    weights.put(output.member(), WEIGHT_OF_DISORDER);
    return counted(output, sorter(output));
  }

  /** Returns a sorter for entries that are few, or nearly in order. */
  Sorter sorter(Output output) {
    weights.putIfAbsent(output.member(), 1);
    return sorters.computeIfAbsent(output, _ -> new Sorter(file(output), context::worked));
  }

  private void shareMemory() {
    int unit =
        context.memoryBytes() / Math.max(1, weights.values().stream().reduce(0, Integer::sum));
    sorters.forEach(
        (output, sorter) -> sorter.limitTo(unit * weights.getOrDefault(output.member(), 1)));
  }

  /** Returns an output's file, for entries that were counted when they were first made. */
  FileSink file(Output output) {
    return files.computeIfAbsent(output, _ -> new FileSink(spec, output, context, memory));
  }

  /** Returns a sink that adds entries to an output's tally, and passes them on. */
  Sink counted(Output output, Sink sink) {
    Tally.Counter counter = counters.computeIfAbsent(output, _ -> new Tally.Counter());
    return chunk -> {
      counter.add(chunk);
      sink.add(chunk);
    };
  }

  private Product drain(MergeScan scan, Sink sink) {
    shareMemory();
    Tally.Counter consumed = new Tally.Counter();
    long bytes = 0;
    long reportAt = 0;
    for (Chunk chunk = scan.next(); chunk != null; chunk = scan.next()) {
      consumed.add(chunk);
      bytes += chunk.bytes();
      sink.add(chunk);
      context.worked(chunk.bytes());
      if (bytes >= reportAt) {
        context.report(consumed.tally().count(), bytes);
        reportAt = bytes + BYTES_PER_REPORT;
      }
    }
    sorters.values().forEach(Sorter::spill);
    Map<Output, Tally> tallies = new HashMap<>();
    counters.forEach((output, counter) -> tallies.put(output, counter.tally()));
    return new Product(
        files.values().stream().flatMap(file -> file.finish().stream()).toList(),
        tallies,
        consumed.tally(),
        bytes);
  }

  @Override
  public void close() {
    memory.close();
    files.values().forEach(FileSink::close);
  }
}
