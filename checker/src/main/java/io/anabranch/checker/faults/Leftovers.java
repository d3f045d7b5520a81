package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.workload.Patience;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks on the disks for what should have gone, once every merge has ended and no branch is left.
 */
final class Leftovers {
  /** The files of builds, seeds and snapshots, and those that wait to be deleted. */
  private static final List<String> WORK_FILES =
      List.of("**/{builds,donors,lent,seeds,incoming,outgoing}/**", "**.trash");

  private static final String TABLE_FILES = "**/store-*/*.sst";

  /** Less than the idle rows of one table of a mirror take. */
  private static final long BOOKKEEPING_BYTES_PER_SHARD = 128 << 10;

  private static final int LISTED = 10;

  private Leftovers() {}

  /** Returns what is still there when patience ends. */
  static Event.Leftovers await(Cluster cluster) {
    try {
      Patience.until("the removal of leftovers", () -> find(cluster).isEmpty());
      return new Event.Leftovers(List.of());
    } catch (Patience.Exhausted e) {
      return new Event.Leftovers(find(cluster).stream().limit(LISTED).toList());
    }
  }

  static boolean isBuilding(Machine machine) {
    return !files(machine, "**/builds/**").isEmpty();
  }

  private static List<String> find(Cluster cluster) {
    var found = new ArrayList<String>();
    for (Machine machine : cluster.all()) {
      WORK_FILES.forEach(
          pattern -> files(machine, pattern).forEach(file -> found.add(file.toString())));
    }
    for (Machine mirror : cluster.replicas(Side.BRANCH)) {
      long bytes =
          files(mirror, TABLE_FILES).stream().mapToLong(file -> file.toFile().length()).sum();
      if (bytes > BOOKKEEPING_BYTES_PER_SHARD * cluster.shards()) {
        found.add(bytes + " bytes of tables on " + mirror);
      }
    }
    return found;
  }

  private static List<Path> files(Machine machine, String pattern) {
    try {
      return machine.disk().matching(pattern);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
