package io.anabranch.store;

import io.anabranch.base.Folders;
import io.anabranch.store.rocks.Failures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The least that it would cost a replica to take built trees from a peer and not build them:
 * export, a copy over a loopback socket with the builder's syncs, and import. It leaves out TLS and
 * checksums.
 */
final class Shipping {
  private static final int PIECE_BYTES = 128 << 10;

  private Shipping() {}

  /** Returns the bytes that were sent. */
  static long ship(Store from, Store to, Set<TreeId> trees, Path scratch) throws IOException {
    Path export = scratch.resolve("export");
    Path copy = Folders.create(scratch.resolve("copy"));
    from.export(export, List.of());
    long bytes =
        Folders.list(export).parallelStream()
            .mapToLong(file -> Failures.call(() -> send(file, copy.resolve(file.getFileName()))))
            .sum();
    try (Store.Donor donor = to.openDonor(copy)) {
      donor.stage(trees.stream().collect(Collectors.toMap(id -> id, id -> id)));
    }
    return bytes;
  }

  private static long send(Path file, Path target) throws IOException {
    try (var server =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var sender = SocketChannel.open(server.getLocalAddress());
        var receiver = server.accept();
        var in = FileChannel.open(file);
        var out = FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long size = in.size();
      Replica.SCHEDULER.offload(() ->
          Failures.call(() -> {
            for (long sent = 0; sent < size; ) {
              sent += in.transferTo(sent, size - sent, sender);
            }
            return true;
          }));
      for (long held = 0; held < size; out.force(false)) {
        held += out.transferFrom(receiver, held, Math.min(PIECE_BYTES, size - held));
      }
      return size;
    }
  }
}
