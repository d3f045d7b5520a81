package io.anabranch.net;

import com.google.common.base.Preconditions;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The replicas of one group.
 *
 * @param order the number of the latest request to change them, which bars all earlier ones
 * @param learners take the log, and count for nothing
 */
public record Membership(Stamp stamp, long order, List<NodeId> voters, List<NodeId> learners) {
  /** Of two memberships, that of the later leader holds, and then that leader's later one. */
  public record Stamp(long term, long version) {
    public static final Stamp FOUNDING = new Stamp(0, 0);

    public boolean isAfter(Stamp other) {
      return term != other.term ? term > other.term : version > other.version;
    }
  }

  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    Preconditions.checkArgument(
        !voters.isEmpty()
            && Set.copyOf(voters).size() == voters.size()
            && Collections.disjoint(voters, learners),
        "the voters %s and learners %s must be distinct",
        voters,
        learners);
  }

  public static Membership founding(List<NodeId> voters) {
    return new Membership(Stamp.FOUNDING, 0, voters, List.of());
  }

  public boolean isAfter(Membership other) {
    return stamp.isAfter(other.stamp);
  }

  /** Returns whether the voters are the same, and no other request has come between the two. */
  public boolean hasVotersOf(Membership other) {
    return order == other.order && voters.equals(other.voters);
  }

  public int majority() {
    return voters.size() / 2 + 1;
  }

  public List<NodeId> all() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public List<NodeId> votersBut(NodeId one) {
    return voters.stream().filter(voter -> !voter.equals(one)).toList();
  }
}
