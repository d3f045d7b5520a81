package io.anabranch.base.version;

/** What this build is. docs/versions.md says when each number changes. */
public final class Release {
  public static final String NAME = "0.6.0";

  /** The versions that it can work in, beside other builds. It reads the data of all before. */
  public static final VersionRange VERSIONS = new VersionRange(6, 7);

  private Release() {}
}
