package io.anabranch.base.budget;

/**
 * How many processors background work may use beside production's writes. Each slow write lowers it
 * as much as some hundred others raise it, so it settles where the p99 is just within its limit. It
 * also leaves some of the machine idle, since a tail shows a full machine only a second too late.
 * It takes one step in each {@link Budget#STEP}.
 */
final class Allowance {
  /** What one slow write takes off the allowance's logarithm. */
  private static final double GAIN = 0.07;

  /** More writes than this in a step make the signal surer, and must not make the steps larger. */
  private static final int MOST_WRITES_WEIGHED = 150;

  /** One long stall is one piece of evidence, however many writes it held. */
  private static final double LARGEST_CUT = 0.5;

  /**
   * With few writes there are few good ones to raise it. A small allowance drifts faster, which
   * evens out nodes that share a machine.
   */
  private static final double DRIFT = 0.003;

  /** The share of the machine that is left idle beside awaited work. */
  private static final double AWAITED_RESERVE = 0.15;

  /** And beside other work, which so gives way to awaited work on other nodes too. */
  private static final double OTHER_RESERVE = 0.4;

  /** In a step it goes at most this part of the way to the reserve, from either side. */
  private static final double RESERVE_GAIN = 0.3;

  /** While nothing is slow here, it goes at least this part of the way. */
  private static final double BLAMELESS_GAIN = 0.1;

  /** While so many processors are idle, a thread that wakes finds one free. */
  private static final double PLENTY_IDLE = 2;

  /** In a step, awaited work that does little harm gets this part of the processors beyond them. */
  private static final double CLIMB = 0.15;

  /**
   * A build's flush and its first commits delay some writes whatever its pace. So it goes on
   * climbing until the slow ones are this share of one step's writes too many.
   */
  private static final double HARM_OF_A_START = 0.15;

  /** It rises only while work takes this much of it, or the next work would start with a flood. */
  private static final double TAKEN = 0.7;

  /** An allowance that is not taken goes back to where new work starts in some seconds. */
  private static final double RETURN = 0.02;

  /** Reports of slow writes come from other nodes up to half a second after their cause. */
  private static final double BLAME_KEPT = 0.9;

  /** With less than this share of the machine, a merge takes far longer and writes gain little. */
  private static final double LEAST_AWAITED_SHARE = 0.1;

  /**
   * A host that takes the processors makes writes slow and leaves nothing idle, however much the
   * work rests. So the floor of awaited work rises by this part of what is taken.
   */
  private static final double PART_OF_STOLEN = 0.5;

  /** Past this share, writes need all that is left. */
  private static final double MOST_STOLEN_SHARE = 0.4;

  private static final double NEAR_FLOOR = 1.2;

  /**
   * What one step has seen.
   *
   * @param writes the production writes that this node took part in
   * @param neighborWrites those of other nodes on this machine, slow only if it is to blame
   * @param wakeUps this node's waits for a processor
   * @param syncs its waits for the log's disk
   * @param idleShare of the processors that it may run on
   * @param stolenShare of those, what the host of a virtual machine took
   * @param used the processors that its background work used
   * @param awaited whether any of that work is awaited
   * @param neighborAwaited whether a neighbor that tells of its writes has awaited work
   */
  record Step(
      Tail.Count writes,
      Tail.Count neighborWrites,
      Tail.Count wakeUps,
      Tail.Count syncs,
      double idleShare,
      double stolenShare,
      double used,
      boolean awaited,
      boolean neighborAwaited) {}

  private final double first;
  private final double most;
  private volatile int nodes = 1;
  private double least;
  private double processors;
  private double processorBlame;
  private double diskBlame;

  /** The slow writes beside awaited work, in steps' worth, that good ones have not made up for. */
  private double harm;

  Allowance(int machineProcessors) {
    most = machineProcessors;
    first = Math.max(most / 8, Math.min(1, most / 2));
    processors = first;
  }

  /** Any thread. */
  void shareMachineAmong(int nodes) {
    this.nodes = nodes;
  }

  void step(Step seen) {
    processorBlame = processorBlame * BLAME_KEPT + seen.wakeUps().excess();
    diskBlame = diskBlame * BLAME_KEPT + seen.syncs().excess();
    Tail.Count writes = blamedHere(seen.writes()).plus(seen.neighborWrites());
    double excessShare = writes.excess() / Math.max(1, writes.all());
    harm = seen.awaited() ? Math.max(0, harm + excessShare) : harm * BLAME_KEPT;
    double change = seen.used() > 0 ? change(seen, writes) : 0;
    if (change < 0 || seen.used() >= TAKEN * processors) {
      processors *= Math.exp(change);
    } else {
      processors += RETURN * (Math.max(start(seen.idleShare()), seen.used()) - processors);
    }
    least = seen.awaited() ? leastAwaited(seen.stolenShare()) : Shares.floor(Priority.BEHIND);
    processors = Math.clamp(processors, least, most);
  }

  private double leastAwaited(double stolenShare) {
    double own = most / nodes;
    return Math.max(Shares.floor(Priority.AWAITED), own * LEAST_AWAITED_SHARE)
        + own * PART_OF_STOLEN * Math.min(stolenShare, MOST_STOLEN_SHARE);
  }

  /** New work also has its code compiled, and makes each write dearer, so it gets half the room. */
  private double start(double idleShare) {
    return Math.min(first, most * (idleShare - AWAITED_RESERVE) / 2 / nodes);
  }

  /** Returns the share of the machine that work leaves idle. */
  static double reserve(boolean awaited) {
    return awaited ? AWAITED_RESERVE : OTHER_RESERVE;
  }

  private double change(Step seen, Tail.Count writes) {
    double room = seen.idleShare() - reserve(seen.awaited());
    if (room < 0 && !seen.awaited() && seen.neighborAwaited()) {
      return -LARGEST_CUT;
    }
    double weight = Math.min(1, (double) MOST_WRITES_WEIGHED / Math.max(1, writes.all()));
    double change = DRIFT * first / processors - GAIN * weight * writes.excess();
    if (!blamed() && writes.slow() == 0) {
      change = Math.max(change, BLAMELESS_GAIN * room);
    }
    change = Math.min(change, RESERVE_GAIN * room);
    double plenty = Math.min(room * most, seen.idleShare() * most - PLENTY_IDLE);
    if (seen.awaited() && harm < HARM_OF_A_START && plenty > 0) {
      // By the evidence of writes alone it would take seconds, which is all that some builds last.
      change = Math.max(change, Math.log1p(CLIMB * plenty / processors));
    }
    return Math.max(-LARGEST_CUT, change);
  }

  /**
   * If this machine is as quick as ever, the cause is elsewhere and resting here would not help.
   */
  Tail.Count blamedHere(Tail.Count writes) {
    return blamed() ? writes : new Tail.Count(writes.all(), 0);
  }

  private boolean blamed() {
    return processorBlame > 0 || diskBlame > 0;
  }

  double processors() {
    return processors;
  }

  /** Returns whether work is held at its floor although the machine has room for more. */
  boolean heldBesideIdleProcessors(double idleShare) {
    return processors <= NEAR_FLOOR * least && idleShare > OTHER_RESERVE;
  }
}
