package io.anabranch.checker.workload;

import java.util.List;

/**
 * How the command line, the branch cluster and the catalog give way to production and its clients.
 * They would have machines of their own, where they could take no time from either.
 */
public enum Priority {
  /** A smaller share of the cores, so that they get on even when the machine is busy. */
  LOWER("nice -n 5"),
  /**
   * Only cores that would be idle, on Linux. This binds a shard node run by root, whose JVM sets
   * the niceness of its threads anew.
   */
  IDLE("chrt --idle 0");

  private final String prefix;

  Priority(String prefix) {
    this.prefix = prefix;
  }

  /** Returns the words to put before a command. */
  public List<String> prefix() {
    return List.of(prefix.split(" "));
  }
}
