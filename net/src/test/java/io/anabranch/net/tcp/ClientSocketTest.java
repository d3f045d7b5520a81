package io.anabranch.net.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientSocketTest {
  private static final ClientPorts PORTS = ClientPorts.apart();
  private static final int MORE_THAN_BUFFERS = 64 << 20;

  private final BlockingQueue<ClientSocket> accepted = new LinkedBlockingQueue<>();
  private ClientPorts.Port port;
  private Socket client;
  private ClientSocket server;

  private interface Work {
    void run() throws IOException;
  }

  @BeforeEach
  void connect() throws Exception {
    port = PORTS.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 8, accepted::add);
    port.startAccepting();
    client = new Socket(InetAddress.getLoopbackAddress(), port.number());
    server = accepted.take();
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
    server.abort();
    port.close();
  }

  @Test
  void aSenderWaitsForItsReaderAndNoByteIsLost() throws Exception {
    byte[] bytes = randomBytes();
    var sent = guest(() -> client.getOutputStream().write(bytes));
    assertThatThrownBy(() -> sent.get(500, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(server.input().readNBytes(bytes.length)).matches(got -> Arrays.equals(got, bytes));

    var answered =
        guest(() -> {
          for (int from = 0; from < bytes.length; from += 1 << 16) {
            server.output().write(bytes, from, 1 << 16);
          }
          server.close();
        });
    assertThatThrownBy(() -> answered.get(500, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(client.getInputStream().readAllBytes()).matches(got -> Arrays.equals(got, bytes));
  }

  @Test
  void aClientThatHasFinishedSendingStillGetsItsAnswer() throws IOException {
    client.getOutputStream().write(new byte[] {1, 2});
    client.shutdownOutput();
    assertThat(server.input().readAllBytes()).containsExactly(1, 2);
    assertThat(server.hasEnded()).isTrue();
    server.output().write(3);
    server.close();
    assertThat(client.getInputStream().readAllBytes()).containsExactly(3);
  }

  @Test
  void aWaitEndsAtItsLimitOrWhenToldTo() throws Exception {
    server.limitWaits(Duration.ofMillis(20));
    assertThatThrownBy(server.input()::read).isInstanceOf(SocketTimeoutException.class);
    server.limitWaits(Duration.ZERO);
    var read = guest(() -> assertThat(server.input().read()).isEqualTo(-1));
    server.stopReading();
    read.get();

    server.output().write(randomBytes());
    var closed = guest(server::close);
    server.abort();
    assertThatThrownBy(closed::get).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aGuestRunsOnTheNetworksThreadUnlessItHasSteppedAside() throws Exception {
    var onHost = new LinkedBlockingQueue<Boolean>();
    var _ =
        guest(() -> {
          for (int order = 0; order >= 0; order = server.input().read()) {
            onHost.add(isOnHost());
            if (order == 0) {
              Guest.comeBack();
            } else {
              Guest.stepAside();
            }
          }
        });
    assertThat(onHost.take()).isFalse();
    do {
      client.getOutputStream().write(0);
    } while (!onHost.take());
    client.getOutputStream().write(1);
    onHost.take();
    for (int i = 0; i < 20; i++) {
      Thread.sleep(1);
      client.getOutputStream().write(1);
      assertThat(onHost.take()).isFalse();
    }
  }

  /** Its host may need the lock again before it gets to its guests. */
  @Test
  void aGuestThatTheNetworksThreadFreesFromALockGoesOnElsewhere() throws Exception {
    var latch = new CountDownLatch(1);
    var onHost = new AtomicBoolean();
    var waiter =
        guest(() -> {
          Guest.comeBack();
          Uninterruptibles.awaitUninterruptibly(latch);
          onHost.set(isOnHost());
        });
    Thread.sleep(100);
    try (var other =
            PORTS.bind(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                1,
                socket -> {
                  latch.countDown();
                  waiter.join();
                  socket.abort();
                });
        var _ = new Socket(InetAddress.getLoopbackAddress(), other.number())) {
      other.startAccepting();
      waiter.get();
    }
    assertThat(onHost).isFalse();
  }

  private static boolean isOnHost() {
    return Thread.currentThread().toString().contains("@clients");
  }

  private static byte[] randomBytes() {
    var bytes = new byte[MORE_THAN_BUFFERS];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static CompletableFuture<Void> guest(Work work) {
    var done = new CompletableFuture<Void>();
    Guest.start(
        "test",
        () -> {
          try {
            work.run();
            done.complete(null);
          } catch (IOException | AssertionError e) {
            done.completeExceptionally(e);
          }
        });
    return done;
  }
}
