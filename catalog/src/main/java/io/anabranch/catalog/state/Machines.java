package io.anabranch.catalog.state;

import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;

/** What the catalog has decided about the nodes themselves. */
public record Machines(VersionGate.Level versions) {
  /** Of a catalog that has logged nothing about them. */
  static final Machines INITIAL = new Machines(VersionGate.Level.of(Release.VERSIONS.oldest()));

  Machines with(VersionGate.Level level) {
    return new Machines(level);
  }
}
