package io.anabranch.net.tcp;

import io.anabranch.base.version.VersionRange;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import java.util.Map;

/**
 * What the connecting node says first, inside TLS.
 *
 * @param layout a digest of the topology's shape, on which both nodes must agree
 * @param port where the connecting node itself listens
 * @param replacements the later generations that it knows of, since a disk may forget them
 */
record Hello(
    long layout,
    Lane lane,
    String host,
    int port,
    Map<NodeId, AddressBook.Entry> replacements,
    VersionRange versions) {
  /** The form of the greeting itself. It stays, so that any two builds can compare their ranges. */
  static final int GREETING = 5;
}
