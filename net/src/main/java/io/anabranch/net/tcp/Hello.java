package io.anabranch.net.tcp;

import io.anabranch.net.Lane;

/**
 * What the connecting node says first, inside TLS.
 *
 * @param layout a digest of the topology, on which both nodes must agree
 * @param port where the connecting node itself listens
 */
record Hello(long layout, Lane lane, String host, int port) {
  static final int PROTOCOL_VERSION = 4;
}
