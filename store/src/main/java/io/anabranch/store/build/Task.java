package io.anabranch.store.build;

import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.sst.MergeScan;
import io.anabranch.store.tree.Tally;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** One thread's pass over some entries, and the files that it writes. */
final class Task implements AutoCloseable {
  private final BuildFolder buildFolder;
  private final String name;
  private final int sortBytes;
  private final TaskPacer pacer;
  private final Map<Output, FileSink> files = new LinkedHashMap<>();
  private final Map<Output, Sorter> sorters = new LinkedHashMap<>();
  private final Map<Output, Tally.Counter> counters = new HashMap<>();

  /** Makes a task whose sort memory is divided among so many outputs. */
  Task(BuildFolder buildFolder, String name, int shares, TaskPacer pacer) {
    this.pacer = pacer;
    this.buildFolder = buildFolder;
    this.name = name;
    sortBytes = buildFolder.sortBytes() / shares;
  }

  /** Returns the sink of an output whose entries come in order. */
  Sink ordered(Output output) {
    return counted(output, file(output));
  }

  /** Returns the sink of an output whose entries come in any order. */
  Sink sorted(Output output) {
    return counted(output, sorter(output));
  }

  Sorter sorter(Output output) {
    return sorters.computeIfAbsent(output, _ -> new Sorter(file(output), sortBytes, pacer::worked));
  }

  /** Returns an output's file, for entries that were counted when they were first made. */
  FileSink file(Output output) {
    return files.computeIfAbsent(output, _ -> new FileSink(buildFolder, name, output, pacer));
  }

  /** Returns a sink that adds entries to an output's tally, and passes them on. */
  Sink counted(Output output, Sink sink) {
    Tally.Counter counter = counters.computeIfAbsent(output, _ -> new Tally.Counter());
    return chunk -> {
      counter.add(chunk);
      sink.add(chunk);
    };
  }

  /** Gives every entry of a scan to a sink, and finishes the files. */
  Product run(MergeScan scan, Sink sink) {
    Tally.Counter consumed = new Tally.Counter();
    long bytes = 0;
    for (Chunk chunk = scan.next(); chunk != null; chunk = scan.next()) {
      consumed.add(chunk);
      bytes += chunk.bytes();
      sink.add(chunk);
      pacer.worked(chunk.bytes());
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
    files.values().forEach(FileSink::close);
  }
}
