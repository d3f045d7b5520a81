package io.anabranch.shard;

import io.anabranch.base.Folders;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.store.build.Crew;
import io.anabranch.store.build.Shelf;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Connects a replica's builds with those of the shard's other voters. Any thread. */
final class BuildSharing {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  record Divide(String work, Shelf.Division proposal) implements Request<Shelf.Division> {}

  record ListRanges(String build) implements Request<Shelf.Listing> {}

  record DescribeRange(String build, int range) implements Request<Shelf.Lot> {}

  private final Replica replica;
  private final Transport transport;
  private final FileTransfer transfer;
  private final Path arrivals;
  private final AtomicLong deliveries = new AtomicLong();

  /** Empties the folder in which fetched ranges arrive. Blocks. */
  BuildSharing(Replica replica, Path arrivals) {
    this.replica = replica;
    this.arrivals = arrivals;
    transport = replica.transport();
    transfer =
        new FileTransfer(
            transport, replica.scheduler(), FileTransfer.Purpose.BUILD, replica.shard());
    Folders.delete(arrivals);
  }

  List<Transport.Registration> serve(Set<NodeKind> peers) {
    int group = replica.shard();
    return List.of(
        transport.serve(
            group,
            Divide.class,
            peers,
            (_, asked) ->
                CompletableFuture.completedFuture(shelf().divide(asked.work(), asked.proposal()))),
        transport.serve(
            group,
            ListRanges.class,
            peers,
            (_, asked) -> CompletableFuture.completedFuture(shelf().list(asked.build()))),
        transport.serve(
            group,
            DescribeRange.class,
            peers,
            (_, asked) ->
                CompletableFuture.completedFuture(
                    shelf()
                        .describe(asked.build(), asked.range())
                        .orElseThrow(() ->
                            new CallException.NotDelivered("the range is no longer offered")))),
        transfer.serve(peers, build -> shelf().folderOf(build), () -> {}));
  }

  private Shelf shelf() {
    return replica.store().shelf();
  }

  /** A branch waits for its leader's build alone, which its followers could only hold up. */
  Crew crew() {
    List<NodeId> voters =
        replica.voters().stream().sorted(Comparator.comparing(NodeId::name)).toList();
    int seat = voters.indexOf(transport.self());
    if (seat < 0 || transport.kind() != NodeKind.PRODUCTION_SHARD) {
      return Crew.ALONE;
    }
    return new Crew(
        seat,
        voters.stream().filter(this::isOther).<Crew.Mate>map(Remote::new).toList(),
        replica.knownLeader().filter(this::isOther).map(Remote::new));
  }

  private boolean isOther(NodeId node) {
    return !node.equals(transport.self());
  }

  private final class Remote implements Crew.Mate {
    private final NodeId node;

    Remote(NodeId node) {
      this.node = node;
    }

    @Override
    public String name() {
      return node.name();
    }

    @Override
    public CompletableFuture<Shelf.Division> divide(String work, Shelf.Division proposal) {
      return call(new Divide(work, proposal));
    }

    @Override
    public CompletableFuture<Shelf.Listing> list(String build) {
      return call(new ListRanges(build));
    }

    @Override
    public CompletableFuture<Shelf.Lot> describe(String build, int range) {
      return call(new DescribeRange(build, range));
    }

    @Override
    public Crew.Delivery fetch(
        String build, Map<String, Long> fileSizes, Supplier<Priority> priority) {
      var files = new ArrayList<FileManifest.Entry>();
      new TreeMap<>(fileSizes)
          .forEach((name, bytes) -> files.add(new FileManifest.Entry(name, bytes)));
      Path folder = arrivals.resolve(Long.toString(deliveries.incrementAndGet()));
      CompletableFuture<Void> arrived =
          transfer.fetch(List.of(node), new FileManifest(build, files), folder, priority, _ -> {});
      return new Crew.Delivery(
          folder,
          arrived,
          () -> {
            arrived.cancel(false);
            transfer.delete(folder);
          });
    }

    private <R> CompletableFuture<R> call(Request<R> request) {
      return transport.call(node, replica.shard(), request, CALL_TIMEOUT);
    }
  }
}
