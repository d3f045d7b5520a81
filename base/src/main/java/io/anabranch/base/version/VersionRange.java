package io.anabranch.base.version;

/** Versions of the cluster's formats: what nodes store, what they send, and what both mean. */
public record VersionRange(int oldest, int newest) {
  public boolean contains(int version) {
    return oldest <= version && version <= newest;
  }

  public boolean overlaps(VersionRange other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  @Override
  public String toString() {
    return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
  }
}
