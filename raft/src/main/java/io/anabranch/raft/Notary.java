package io.anabranch.raft;

import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds {@linkplain StopTokens stop tokens} for the replicas of other nodes' groups, and honours
 * each for one life of its replica. They are only in memory, where no older disk brings one back.
 */
public final class Notary {
  /** The most shards that a cluster has. */
  private static final int MOST_GROUPS = 1024;

  record Deposit(int group, long token) implements Request<Done> {}

  record Redeem(int group, long token, long life) implements Request<Verdict> {}

  record Verdict(boolean honoured) {}

  private record Owner(NodeId node, int group) {}

  private record Held(long token, @Nullable Long spentBy) {}

  private final Map<Owner, Held> held = new HashMap<>();

  private Notary() {}

  /** Serves for as long as the transport lasts. */
  public static void serve(Transport transport, Set<NodeKind> callers) {
    var notary = new Notary();
    transport.serve(
        Topology.NODE_GROUP,
        Deposit.class,
        callers,
        (caller, deposit) -> CompletableFuture.completedFuture(notary.take(caller.id(), deposit)));
    transport.serve(
        Topology.NODE_GROUP,
        Redeem.class,
        callers,
        (caller, redeem) -> CompletableFuture.completedFuture(notary.judge(caller.id(), redeem)));
  }

  private synchronized Done take(NodeId node, Deposit deposit) {
    if (Math.abs((long) deposit.group()) > MOST_GROUPS) {
      throw new CallException.Refused("there is no group " + deposit.group());
    }
    held.merge(
        new Owner(node, deposit.group()),
        new Held(deposit.token(), null),
        (old, given) -> old.token() == given.token() ? old : given);
    return Done.DONE;
  }

  private synchronized Verdict judge(NodeId node, Redeem redeem) {
    var owner = new Owner(node, redeem.group());
    var spent = new Held(redeem.token(), redeem.life());
    held.replace(owner, new Held(redeem.token(), null), spent);
    return new Verdict(spent.equals(held.get(owner)));
  }
}
