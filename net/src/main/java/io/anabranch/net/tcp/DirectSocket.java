package io.anabranch.net.tcp;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;

/**
 * Shows that two nodes hold the two ends of one loopback socket, so that no bytes leave the kernel.
 * Addresses alone do not: a port forwarder also calls from loopback. So the caller names its socket
 * and its running kernel in the handshake, which TLS protects, and the listener compares that with
 * its own end. A caller that names nothing stays encrypted.
 */
record DirectSocket(SocketAddress caller, SocketAddress listener) {
  private static final String KERNEL = bootId();

  /** Returns the caller's parameters, with this socket's name in them if it is on loopback. */
  SSLParameters nameIn(SSLParameters parameters) {
    parameters.setServerNames(names());
    return parameters;
  }

  boolean isNamedIn(SSLSession session) {
    List<SNIServerName> own = names();
    return !own.isEmpty() && own.equals(((ExtendedSSLSession) session).getRequestedServerNames());
  }

  private List<SNIServerName> names() {
    if (caller instanceof InetSocketAddress from
        && listener instanceof InetSocketAddress to
        && from.getAddress().isLoopbackAddress()
        && to.getAddress().isLoopbackAddress()) {
      String socket = String.join(" ", KERNEL, text(from), text(to));
      String digest = Hashing.sha256().hashString(socket, StandardCharsets.UTF_8).toString();
      return List.of(new SNIHostName(digest.substring(0, 32) + ".localhost"));
    }
    return List.of();
  }

  private static String text(InetSocketAddress address) {
    return address.getAddress().getHostAddress() + " " + address.getPort();
  }

  private static String bootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    } catch (IOException _) {
      // No other process has this one, so all stays encrypted.
      return UUID.randomUUID().toString();
    }
  }
}
