package io.anabranch.catalog.state;

import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.layout.ClusterLayout;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog has decided about the nodes themselves.
 *
 * @param layout null while the replicas are where the cluster was founded
 */
public record Machines(VersionGate.Level versions, @Nullable ClusterLayout layout) {
  /** Of a catalog that has logged nothing about them. */
  static final Machines INITIAL =
      new Machines(VersionGate.Level.of(Release.VERSIONS.oldest()), null);

  Machines with(VersionGate.Level level) {
    return new Machines(level, layout);
  }

  Machines with(ClusterLayout next) {
    return new Machines(versions, next);
  }
}
