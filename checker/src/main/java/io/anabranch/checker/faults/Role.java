package io.anabranch.checker.faults;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The part that a node plays at the moment when a fault picks it. */
record Role(Side side, Part part) {
  enum Part {
    LEADER,
    FOLLOWER,
    GATEWAY
  }

  static List<Role> withDisks() {
    return Stream.of(Side.values())
        .flatMap(side -> Stream.of(new Role(side, Part.LEADER), new Role(side, Part.FOLLOWER)))
        .toList();
  }

  static List<Role> all() {
    return Stream.concat(
            withDisks().stream(),
            Stream.of(new Role(Side.PRODUCTION, Part.GATEWAY), new Role(Side.BRANCH, Part.GATEWAY)))
        .toList();
  }

  @Override
  public String toString() {
    return side + " " + part.name().toLowerCase(Locale.ROOT);
  }
}
