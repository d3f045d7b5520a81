package io.anabranch.net.tcp;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Stands between a caller and a local port, and plays the network and the far machine. */
final class Wiretap implements AutoCloseable {
  final AtomicLong bytes = new AtomicLong();
  final AtomicInteger connections = new AtomicInteger();
  private final ByteArrayOutputStream heard = new ByteArrayOutputStream();
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private volatile boolean cut;
  private volatile int forgotten;

  Wiretap(int target) throws IOException {
    Thread.startVirtualThread(() -> accept(target));
  }

  int port() {
    return listener.getLocalPort();
  }

  boolean overheard(String text) {
    return heard.toString(StandardCharsets.ISO_8859_1).contains(text);
  }

  /** Loses everything from now on, and closes nothing. */
  void cut() {
    cut = true;
  }

  /** Like a machine that has restarted, resets each present connection when it is next used. */
  void forgetConnections() {
    forgotten = connections.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void accept(int target) {
    try {
      while (true) {
        Socket near = listener.accept();
        var far = new Socket(InetAddress.getLoopbackAddress(), target);
        int number = connections.incrementAndGet();
        Thread.startVirtualThread(() -> copy(number, near, far));
        Thread.startVirtualThread(() -> copy(number, far, near));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void copy(int number, Socket from, Socket to) {
    var buffer = new byte[8192];
    try (from;
        to) {
      for (int read; (read = from.getInputStream().read(buffer)) > 0 && number > forgotten; ) {
        bytes.addAndGet(read);
        heard.write(buffer, 0, read);
        if (!cut) {
          to.getOutputStream().write(buffer, 0, read);
        }
      }
    } catch (IOException _) {
      // The other direction has closed the sockets.
    }
  }
}
