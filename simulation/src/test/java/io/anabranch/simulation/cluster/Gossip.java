package io.anabranch.simulation.cluster;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.protocol.control.VersionRequests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Stands in for a node's exchange of layouts: it takes posts, asks around, and keeps a file. */
final class Gossip {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private Gossip() {}

  static KnownLayout start(
      ClusterLayout founding, Path folder, Scheduler process, Transport transport) {
    KnownLayout layout = open(founding, folder.resolve("layout"));
    transport.serve(
        Topology.NODE_GROUP,
        LayoutRequests.PostLayout.class,
        Set.of(NodeKind.CATALOG),
        (_, post) -> {
          layout.offer(post.layout());
          return CompletableFuture.completedFuture(Done.DONE);
        });
    transport.serve(
        Topology.NODE_GROUP,
        LayoutRequests.ReadLayout.class,
        NodeKind.ANY,
        (_, read) ->
            CompletableFuture.completedFuture(
                new LayoutRequests.Later(
                    layout.get().epoch() > read.after() ? layout.get() : null, List.of())));
    VersionGate gate = VersionGate.unsaved(Release.VERSIONS);
    transport.serve(
        Topology.NODE_GROUP,
        VersionRequests.Raise.class,
        Set.of(NodeKind.CATALOG),
        (_, raise) -> CompletableFuture.completedFuture(raise.applyTo(gate)));
    askAround(layout, process, transport);
    return layout;
  }

  private static void askAround(KnownLayout layout, Scheduler process, Transport transport) {
    List<NodeId> catalog = layout.get().catalog();
    transport
        .call(
            catalog.get(process.random().nextInt(catalog.size())),
            Topology.NODE_GROUP,
            new LayoutRequests.ReadLayout(layout.get().epoch()),
            INTERVAL)
        .thenAccept(later -> Optional.ofNullable(later.layout()).ifPresent(layout::offer));
    process.after(INTERVAL).thenRun(() -> askAround(layout, process, transport));
  }

  private static KnownLayout open(ClusterLayout founding, Path file) {
    try {
      Files.createDirectories(file.getParent());
      return new KnownLayout(
          Files.exists(file)
              ? Wire.decode(ClusterLayout.class, Bytes.wrap(Files.readAllBytes(file)))
              : founding,
          later -> save(later, file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void save(ClusterLayout layout, Path file) {
    try {
      Files.write(file, Wire.encode(ClusterLayout.class, layout).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
