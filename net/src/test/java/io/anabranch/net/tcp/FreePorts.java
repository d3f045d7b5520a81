package io.anabranch.net.tcp;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds ports that stay free until a test listens there. Linux gives outgoing connections those
 * from 32768 on, and the tests of clusters use those below 32500.
 */
final class FreePorts {
  private static final int FIRST = 32_500;
  private static final int COUNT = 268;
  private static int next = ThreadLocalRandom.current().nextInt(COUNT);

  private FreePorts() {}

  static synchronized int next() throws IOException {
    for (int tries = 1; ; tries++) {
      try (var probe = new ServerSocket(FIRST + next++ % COUNT)) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        if (tries == COUNT) {
          throw taken;
        }
      }
    }
  }
}
