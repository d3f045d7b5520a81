package io.anabranch.raft.benchmark;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.net.tcp.TcpTransport;
import io.anabranch.net.tls.Credentials;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * One process of {@link RaftBenchmark}: an empty state machine that loads its group while it leads.
 */
final class BenchmarkReplica implements StateMachine<Done> {
  private static final Bytes COMMAND = Bytes.wrap(new byte[200]);
  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("machine");
  private final Recorder latencies = new Recorder(3);
  private RaftGroup<Done> group;
  private volatile long term;
  private volatile long applied;
  private volatile long lastCommitNanos;

  /** Takes the folder, its own number and every member's port. Obeys one command a line. */
  public static void main(String[] arguments) throws IOException {
    var replica = new BenchmarkReplica();
    var ports = Stream.of(arguments).skip(2).map(Integer::valueOf).toList();
    CompletableFuture.runAsync(
            () -> replica.open(Path.of(arguments[0]), Integer.parseInt(arguments[1]), ports),
            replica.loop)
        .join();
    for (String line = IO.readln(); line != null && !line.equals("stop"); line = IO.readln()) {
      String[] words = line.split(" ");
      replica.load(Integer.parseInt(words[0]), Integer.parseInt(words[1]));
    }
    replica.loop.execute(replica::writeUntilRefused);
    replica.scheduler.sleep(Duration.ofSeconds(1));
    replica.group.close();
    IO.println("last " + replica.lastCommitNanos);
    System.exit(0);
  }

  private void open(Path folder, int number, List<Integer> ports) {
    var members = IntStream.range(0, ports.size()).mapToObj(RaftBenchmark::id).toList();
    var addresses = new HashMap<NodeId, AddressBook.Entry>();
    members.forEach(id ->
        addresses.put(id, new AddressBook.Entry("127.0.0.1", ports.get(addresses.size()), 1)));
    try {

      var transport =
          new TcpTransport(
              Credentials.read(folder.resolve("credentials")),
              new AddressBook(addresses, _ -> {}),
              new Topology(List.of(), List.of(), members),
              scheduler);
      transport.listen(new InetSocketAddress("127.0.0.1", ports.get(number)));
      group =
          Raft.open(
              new RaftConfig(folder, 0, members.get(number), members, null),
              transport,
              scheduler,
              loop,
              this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeUntilRefused() {
    group
        .propose(term, COMMAND)
        .thenRun(() -> {
          lastCommitNanos = System.nanoTime();
          loop.schedule(Duration.ofMillis(1), this::writeUntilRefused);
        });
  }

  /** Open loop: each write is timed from when it was due. */
  private void load(int rate, int seconds) {
    latencies.reset();
    long start = System.nanoTime();
    for (long i = 0; i < (long) rate * seconds; i++) {
      long due = start + i * 1_000_000_000 / rate;
      for (long early = due - System.nanoTime(); early > 0; early = due - System.nanoTime()) {
        LockSupport.parkNanos(early);
      }
      group.propose(term, COMMAND).thenRun(() -> latencies.recordValue(System.nanoTime() - due));
    }
    group.propose(term, COMMAND).exceptionally(_ -> Done.DONE).join();
    Histogram measured = latencies.getIntervalHistogram();
    IO.println(
        "loaded %d of %d, p50 %.2f p99 %.2f max %.1f ms"
            .formatted(
                measured.getTotalCount(),
                (long) rate * seconds,
                measured.getValueAtPercentile(50) / 1e6,
                measured.getValueAtPercentile(99) / 1e6,
                measured.getMaxValue() / 1e6));
  }

  @Override
  public List<Done> apply(List<Command> commands) {
    applied = commands.getLast().index();
    return Collections.nCopies(commands.size(), Done.DONE);
  }

  @Override
  public void startLeading(long newTerm) {
    term = newTerm;
    group
        .propose(newTerm, COMMAND)
        .thenRun(() -> {
          long now = System.nanoTime();
          IO.println("leads " + now);
        });
  }

  @Override
  public void stopLeading() {}

  @Override
  public long appliedIndex() {
    return applied;
  }

  @Override
  public long durableIndex() {
    return 0;
  }

  @Override
  public void flush() {}

  @Override
  public long checkpoint(Path folder) {
    throw new UnsupportedOperationException("the log is never trimmed");
  }

  @Override
  public CompletableFuture<Void> install(Path folder) {
    throw new UnsupportedOperationException("the log is never trimmed");
  }
}
