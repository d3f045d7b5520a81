package io.anabranch.protocol.control;

import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Request;

/** How the catalog leads the nodes through an upgrade. */
public final class VersionRequests {
  private VersionRequests() {}

  /**
   * Tells a node what the catalog has logged. It answers once that is on its disk, and only if the
   * next step could be.
   */
  public record Raise(VersionGate.Level level) implements Request<Build> {
    public Build applyTo(VersionGate gate) {
      gate.raise(level);
      gate.requireRaisable();
      return new Build(Release.NAME, gate.spoken().newest(), gate.level());
    }
  }

  /** What a node runs, and how far it has come. */
  public record Build(String release, int newest, VersionGate.Level level) {}
}
