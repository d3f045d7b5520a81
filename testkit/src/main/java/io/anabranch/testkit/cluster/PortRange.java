package io.anabranch.testkit.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hundred ports for one cluster. Listening on the last keeps other test processes off them all.
 */
public final class PortRange implements AutoCloseable {
  private static final int SIZE = 100;

  /** Below the ports that Linux hands to outgoing connections. */
  private static final int FIRST = 23_000;

  private static final int RANGES = 95;

  private final ServerSocket claim;

  private PortRange(ServerSocket claim) {
    this.claim = claim;
  }

  public static PortRange claim() throws IOException {
    int start = ThreadLocalRandom.current().nextInt(RANGES);
    for (int i = 0; ; i++) {
      int base = FIRST + (start + i) % RANGES * SIZE;
      try {
        // Nodes of a test that was killed may have outlived its claim.
        for (int port = base; port < base + SIZE - 1; port++) {
          listen(port).close();
        }
        return new PortRange(listen(base + SIZE - 1));
      } catch (IOException taken) {
        if (i == RANGES) {
          throw taken;
        }
      }
    }
  }

  public int first() {
    return claim.getLocalPort() - SIZE + 1;
  }

  @Override
  public void close() throws IOException {
    claim.close();
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
