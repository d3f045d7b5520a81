package io.anabranch.branching;

import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Has the shards in this process use their newest version, as after `upgrade finish`. */
final class NewestVersion implements BeforeAllCallback, AfterAllCallback {
  @Override
  public void beforeAll(ExtensionContext context) {
    VersionGate gate = VersionGate.unsaved(Release.VERSIONS);
    gate.raise(VersionGate.Level.of(Release.VERSIONS.newest()));
    gate.install();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    VersionGate.unsaved(Release.VERSIONS).install();
  }
}
