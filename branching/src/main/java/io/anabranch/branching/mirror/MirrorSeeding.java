package io.anabranch.branching.mirror;

import io.anabranch.base.Failpoints;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.txn.FeedDeletes;
import io.anabranch.store.Batch;
import io.anabranch.store.TreeId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies the commands that make a mirror from a seed, and that give it up. */
final class MirrorSeeding {
  private final MirrorData data;
  private final Reshaper reshaper;
  private final MirrorFeed feed;
  private final @Nullable FeedDeletes deletes;

  MirrorSeeding(
      MirrorData data, Reshaper reshaper, MirrorFeed feed, @Nullable FeedDeletes deletes) {
    this.data = data;
    this.reshaper = reshaper;
    this.feed = feed;
    this.deletes = deletes;
  }

  void want(Batch batch, MirrorCommand.Want want) {
    MirrorState mirror = data.mirror();
    if (want.step() <= mirror.step() || (!want.wanted() && !data.entries().isEmpty())) {
      return;
    }
    data.put(
        batch,
        new MirrorState(
            want.step(), want.wanted(), mirror.nextId(), mirror.tables(), mirror.seed()));
    // The catalog may have kept a mirror past the last branch, but one that has diverged is no use.
    if (!want.wanted() || (data.diverged() && data.entries().isEmpty())) {
      feed.clearSpool(batch);
      data.forgetHistory(batch);
      data.forgetSeeds(batch);
      data.forgetParts(batch);
      data.setDiverged(batch, false);
      data.put(batch, MirrorData.FeedPosition.START);
      reshaper.reshape(
          batch,
          reshaping -> {
            reshaping.setTables(null);
            reshaping.setSeed(null);
          });
    }
  }

  void beginSeed(Batch batch, MirrorCommand.BeginSeed begin) {
    if (!data.mirror().wanted()) {
      return;
    }
    feed.clearSpool(batch);
    data.setDiverged(batch, false);
    data.giveUpAbsentTables(batch, Boolean.TRUE.equals(begin.keepsArrived()));
    data.setSeedInParts(batch, null);
    begin.history().forEach((version, change) -> data.remember(batch, version, change));
    data.put(batch, new MirrorData.FeedPosition(data.feed().applied(), begin.checkpoint().tail()));
    reshaper.reshape(
        batch,
        reshaping -> {
          Tables source = begin.checkpoint().tables().current();
          Tables local = Tables.create(reshaping.draft(), source.schema());
          Map<TreeId, TreeId> trees = source.treesIn(local);
          reshaping.setSeed(
              new MirrorState.Seed(
                  reshaping.draft().newId(),
                  data.mirror().tables() == null
                      ? begin.checkpoint()
                      : begin.checkpoint().inOnePiece(),
                  local,
                  reshaping.draft().definitions(local.trees()),
                  trees));
        });
  }

  void adoptSeed(Batch batch, long generation) {
    MirrorState.Seed seed = data.mirror().seed();
    if (seed == null || seed.generation() != generation) {
      return;
    }
    ProductionTables old = data.mirror().tables();
    LogTail before = data.feed().applied();
    boolean withRows = data.store().staged().containsAll(seed.localTrees());
    BuildQuorum quorum = data.seedQuorum();
    Adoption earlier = data.adoption();
    data.setSeedInParts(batch, seed.checkpoint().parts() == null ? null : seed);
    data.put(
        batch,
        new Adoption(
            generation,
            old == null ? generation : earlier == null ? 0 : earlier.firstGeneration(),
            seed.checkpoint().holder(),
            seed.checkpoint().manifest().id(),
            seed.checkpoint().manifest().totalBytes(),
            false));
    data.forgetParts(batch);
    data.put(batch, new MirrorData.FeedPosition(seed.checkpoint().tail(), data.feed().received()));
    if (deletes != null) {
      deletes.restart(seed.checkpoint().tail().position());
    }
    reshaper.reshape(
        batch,
        reshaping -> {
          seed.definitions().forEach(reshaping.draft()::define);
          ProductionTables source = seed.checkpoint().tables();
          reshaping.setTables(source.over(seed.tables(), reshaping.draft()));
          reshaping.setSeed(null);
          if (old != null) {
            reshaping.editAll(branch -> branch.detach(before, old.current()));
          }
          feed.passOrders(reshaping, source.lastCutId());
        });
    data.put(
        batch,
        data.lost().afterAdoption(data.branches(), withRows, quorum, data.mirror().nextId()));
    Failpoints.reach("seed.adopted");
  }

  void secureSeed(Batch batch, long generation) {
    Adoption adoption = data.adoption();
    if (adoption != null && adoption.generation() == generation) {
      data.put(batch, adoption.asSecured());
      data.setSeedInParts(batch, null);
    }
  }
}
