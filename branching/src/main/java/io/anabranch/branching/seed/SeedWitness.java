package io.anabranch.branching.seed;

import io.anabranch.branching.mirror.Adoption;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.support.Handlers;
import io.anabranch.net.NodeKind;
import io.anabranch.shard.role.ShardHost;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a peer whether this replica's log proves that a seed was not secured. A replica that has
 * lost its disk forgets that it had the seed, but it gets its log back before it votes.
 */
public final class SeedWitness {
  private SeedWitness() {}

  public static void register(Handlers handlers, ShardHost host, Supplier<MirrorData> data) {
    handlers.serve(
        SeedRequests.Testify.class,
        Set.of(NodeKind.BRANCH_SHARD),
        request ->
            logsNoSecuring(host, request.generation())
                .thenApplyAsync(
                    lacks -> lacks && !mayBeSecured(data.get().adoption(), request.generation()),
                    host.loop()));
  }

  /** For the loop. It says nothing of the commands that are applied. */
  static CompletableFuture<Boolean> logsNoSecuring(ShardHost host, long generation) {
    var secured = new MirrorCommand.SeedSecured(generation);
    return host.logLacks(command -> MirrorCommand.decode(command).equals(secured));
  }

  private static boolean mayBeSecured(@Nullable Adoption applied, long generation) {
    return applied != null
        && (applied.generation() > generation
            || (applied.generation() == generation && applied.secured()));
  }
}
