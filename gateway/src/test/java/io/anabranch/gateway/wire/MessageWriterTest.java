package io.anabranch.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.tcp.ClientPorts;
import io.anabranch.net.tcp.ClientSocket;
import io.anabranch.net.tcp.Guest;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MessageWriterTest {
  private final CompletableFuture<List<Boolean>> onHost = new CompletableFuture<>();

  @Test
  void aLongRowIsNotPrintedOnTheNetworksThread() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var port =
            ClientPorts.apart()
                .bind(address, 1, socket -> Guest.start("test", () -> answer(socket)));
        var client = new Socket(address.getAddress(), port.number())) {
      port.startAccepting();
      while (!onHost.isDone()) {
        client.getOutputStream().write(0);
        Thread.sleep(5);
      }
      assertThat(onHost.get()).containsExactly(true, false);
      client.shutdownOutput();
    }
  }

  private void answer(ClientSocket socket) {
    try (socket) {
      Guest.comeBack();
      while (!isOnHost()) {
        socket.input().read();
      }
      MessageWriter output = new MessageWriter(OutputStream.nullOutputStream()).begin('D');
      output.value(new byte[3000]);
      boolean afterOne = isOnHost();
      for (int i = 0; i < 100; i++) {
        output.value(new byte[3000]);
      }
      onHost.complete(List.of(afterOne, isOnHost()));
      socket.input().readAllBytes();
    } catch (IOException e) {
      onHost.completeExceptionally(e);
    }
  }

  private static boolean isOnHost() {
    return Thread.currentThread().toString().contains("@clients");
  }
}
