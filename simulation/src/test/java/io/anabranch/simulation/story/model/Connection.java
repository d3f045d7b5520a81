package io.anabranch.simulation.story.model;

/** One of a database's numbered connections. */
public record Connection(String database, int number) implements Comparable<Connection> {
  public static final String PRODUCTION = "production";

  public boolean onBranch() {
    return !database.equals(PRODUCTION);
  }

  @Override
  public int compareTo(Connection other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public String toString() {
    return database + "#" + number;
  }
}
