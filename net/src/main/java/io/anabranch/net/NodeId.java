package io.anabranch.net;

/** The name of one process of a cluster. */
public record NodeId(String name) {
  @Override
  public String toString() {
    return name;
  }
}
