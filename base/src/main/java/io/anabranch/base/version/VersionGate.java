package io.anabranch.base.version;

import java.util.function.Consumer;

/**
 * Keeps a node from using a version while any node could still go back to a build that lacks it. A
 * version is first bound, which shuts those builds out, and used once every node has bound it.
 */
public final class VersionGate {
  /** How far an upgrade has come. Neither number ever falls. */
  public record Level(int bound, int used) {
    public static Level of(int version) {
      return new Level(version, version);
    }

    public Level max(Level other) {
      return new Level(Math.max(bound, other.bound), Math.max(used, other.used));
    }
  }

  private static volatile VersionGate ofProcess = unsaved(Release.VERSIONS);

  private final VersionRange known;
  private final Consumer<Level> saver;
  private volatile Level level;

  /** The saver returns once a level is durable, or throws. */
  public VersionGate(VersionRange known, Level level, Consumer<Level> saver) {
    this.known = known;
    this.level = level;
    this.saver = saver;
  }

  /** Returns the gate of a process that has no data folder. */
  public static VersionGate unsaved(VersionRange known) {
    return new VersionGate(known, Level.of(known.oldest()), _ -> {});
  }

  /**
   * Returns whether this process may write, send or propose what a version brought. Code that
   * applies a log must not ask, since replicas learn of a version at different entries.
   */
  public static boolean allows(int version) {
    return ofProcess.level.used >= version;
  }

  /** Returns the latest version that this process {@linkplain #allows may} write. */
  public static int used() {
    return ofProcess.level.used;
  }

  /** Makes this the gate that {@link #allows} asks. */
  public void install() {
    ofProcess = this;
  }

  public Level level() {
    return level;
  }

  /** Returns the versions in which this node still works with others. */
  public VersionRange spoken() {
    return new VersionRange(level.bound, known.newest());
  }

  /** Throws unless the node could save a later level, if it knows one. May block. */
  public synchronized void requireRaisable() {
    if (known.newest() > level.bound) {
      saver.accept(level);
    }
  }

  /** Catches up with a level that the catalog has logged, if this build knows it. May block. */
  public void raise(Level logged) {
    if (known.contains(logged.bound) && !level.max(logged).equals(level)) {
      synchronized (this) {
        Level next = level.max(logged);
        saver.accept(next);
        level = next;
      }
    }
  }
}
