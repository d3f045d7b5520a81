package io.anabranch.net;

/** A committed entry of a group's log. It tells one history of the group from another. */
public record Mark(long term, long index) {
  public static final Mark START = new Mark(0, 0);

  public boolean isAfter(Mark other) {
    return term != other.term ? term > other.term : index > other.index;
  }
}
