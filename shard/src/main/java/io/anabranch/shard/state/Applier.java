package io.anabranch.shard.state;

import io.anabranch.model.row.RowChange;
import io.anabranch.net.Mark;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.ReadyCommit;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;

/** Applies commands to the state and the role. Every replica must get the same result from each. */
public final class Applier {
  /** The result of a lease that would pass the end of its counter. */
  public static final long EXHAUSTED = Long.MIN_VALUE;

  /** The result of a commit to a database that is gone. */
  public static final long DROPPED = Long.MIN_VALUE;

  private final ShardState state;
  private final ShardRole role;
  private final TreeDigests digests;
  private final Versions versions;
  private final SwitchApplier switches;
  private final StagedApplier large;
  private final Origins origins;
  private final CommitDrafts drafts;

  public Applier(
      ShardState state,
      ShardRole role,
      TreeDigests digests,
      Versions versions,
      Executor background) {
    this.versions = versions;
    this.state = state;
    this.role = role;
    this.digests = digests;
    this.switches = new SwitchApplier(state, role);
    this.large = new StagedApplier(state, role, background);
    this.origins = new Origins(state, role);
    this.drafts = new CommitDrafts(role, background);
  }

  public CommitDrafts drafts() {
    return drafts;
  }

  /** Returns the trees that this replica must have before it can apply the command. */
  public Set<TreeId> requires(ShardCommand command) {
    return switch (command) {
      case ShardCommand.ForRole forRole -> role.requires(forRole.command());
      case ShardCommand.Swap swap -> switches.requires(swap);
      default -> Set.of();
    };
  }

  /** Returns the position of a commit, the first number of a lease, or else the log index. */
  public long apply(Store store, Batch batch, long index, ShardCommand command) {
    origins.next(state.stamp(), null);
    switch (command) {
      case ShardCommand.Commit commit -> {
        long position = commit(batch, index, commit);
        drafts.forget(commit.transaction());
        return position;
      }
      case ShardCommand.Lease lease -> {
        return new CounterApplier(state).lease(batch, lease.lease());
      }
      case ShardCommand.RaiseCounters raise -> new CounterApplier(state).raise(batch, raise);
      case ShardCommand.MarkKeys mark -> state.markKeys(batch, mark, role);
      case ShardCommand.Prepare prepare -> prepare(batch, index, prepare);
      case ShardCommand.Stage stage -> large.stage(batch, stage);
      case ShardCommand.Drain drain -> large.drain(store, batch, drain);
      case ShardCommand.Save save -> save(batch, save);
      case ShardCommand.Conclude conclude -> {
        conclude(batch, index, conclude);
        drafts.forget(conclude.transaction());
      }
      case ShardCommand.Advance advance -> advance(store, batch, index, advance.stamp());
      case ShardCommand.LogOrigins _ -> state.logOrigins(batch);
      case ShardCommand.Forget forget -> forget(batch, forget);
      case ShardCommand.Witness witness ->
          state.shared().witness(batch, witness.database(), witness.marks());
      case ShardCommand.Compared compared ->
          state.shared().compared(batch, compared.shard(), compared.found());
      case ShardCommand.Waive waive ->
          state.shared().waive(batch, waive.shard(), waive.databases());
      case ShardCommand.Mark mark -> mark(batch, mark);
      case ShardCommand.Post post -> post(batch, post.notice());
      case ShardCommand.Purge purge -> purge(batch, purge.database());
      case ShardCommand.Digest digest -> digests.note(index, digest.trees(), store, role);
      case ShardCommand.Agreed _ -> {}
      case ShardCommand.ForRole forRole -> role.apply(batch, forRole.command());
      case ShardCommand.Switching switching -> switches.apply(batch, switching);
    }
    return index;
  }

  private void advance(Store store, Batch batch, long index, long stamp) {
    if (stamp > state.stamp()) {
      var databases = new HashMap<>(role.databases());
      databases.replaceAll(state::withUndrained);
      versions.take(
          index, state.stamp(), stamp - 1, store.snapshot(), databases, state.prepared().all());
      state.setStamp(batch, stamp);
    }
  }

  private void save(Batch batch, ShardCommand.Save save) {
    if (save.saved() == null) {
      state.saved().remove(batch, save.transaction());
    } else {
      state.saved().put(batch, save.transaction(), save.saved());
    }
  }

  private void prepare(Batch batch, long index, ShardCommand.Prepare prepare) {
    versions.writers().wrote(prepare.transaction(), index, state.stamp());
    state.saved().remove(batch, prepare.transaction());
    state.prepared().put(batch, prepare.transaction(), prepare.prepared());
  }

  private long commit(Batch batch, long index, ShardCommand.Commit commit) {
    versions.writers().wrote(commit.transaction(), index, state.stamp());
    state.saved().remove(batch, commit.transaction());
    if (role.database(commit.database()) == null
        && (!commit.changes().isEmpty() || state.staged().get(commit.transaction()) != null)) {
      large.discard(batch, commit.transaction());
      return DROPPED;
    }
    long position =
        write(
            batch,
            commit.transaction(),
            state.stamp(),
            commit.database(),
            commit.changes(),
            commit.epochMillis());
    record(
        batch,
        commit.transaction(),
        new Receipt(
            commit.transaction().sequence(),
            position,
            commit.reply(),
            index,
            commit.epochMillis()));
    if (!commit.others().isEmpty()) {
      state
          .decisions()
          .put(
              batch,
              commit.transaction(),
              new ShardState.Decision(commit.others(), state.stamp(), commit.database()));
    }
    return position;
  }

  private void conclude(Batch batch, long index, ShardCommand.Conclude conclude) {
    TransactionId id = conclude.transaction();
    Prepared prepared = state.prepared().get(id);
    if (prepared == null) {
      return;
    }
    versions.writers().wrote(id, index, state.stamp());
    state.prepared().remove(batch, id);
    versions.concluded(
        id,
        conclude.commit()
            ? OptionalLong.of(Objects.requireNonNullElse(conclude.stamp(), 0L))
            : OptionalLong.empty());
    if (conclude.commit() && prepared.vote() != null) {
      state
          .decisions()
          .put(
              batch,
              id,
              new ShardState.Decision(prepared.others(), conclude.stamp(), prepared.database()));
    }
    if (conclude.votes() instanceof ShardCommand.Votes(var others, int shard, long term)) {
      state.shared().witness(batch, prepared.database(), others);
      state.shared().witness(batch, prepared.database(), Map.of(shard, new Mark(term, index)));
    }
    if (conclude.commit() && role.database(prepared.database()) != null) {
      // A transaction that rides a switch has no votes, and like the swap has the stamp of its
      // place.
      long stamp =
          prepared.vote() == null
              ? state.stamp()
              : Objects.requireNonNullElse(conclude.stamp(), 0L);
      long position =
          write(batch, id, stamp, prepared.database(), prepared.changes(), conclude.epochMillis());
      record(batch, id, new Receipt(id.sequence(), position, null, index, conclude.epochMillis()));
    } else {
      large.discard(batch, id);
    }
  }

  private long write(
      Batch batch,
      TransactionId id,
      long stamp,
      DatabaseId database,
      List<RowChange> changes,
      long epochMillis) {
    origins.next(stamp, id);
    StagedWrites staged = state.staged().get(id);
    versions.committed(stamp, database, changes, staged);
    if (staged != null) {
      return large.commit(batch, id, stamp, staged, epochMillis);
    }
    ReadyCommit ready = drafts.find(id, changes);
    if (ready != null) {
      return ready.apply(batch, epochMillis);
    }
    return changes.isEmpty()
        ? StatementRequests.NO_POSITION
        : role.commit(batch, database, changes, epochMillis);
  }

  private void record(Batch batch, TransactionId id, Receipt receipt) {
    Receipt earlier = state.receipts().get(id.slot());
    if (earlier == null || earlier.sequence() < receipt.sequence()) {
      state.receipts().put(batch, id.slot(), receipt);
    }
  }

  private void forget(Batch batch, ShardCommand.Forget forget) {
    forget.decisions().forEach(id -> state.decisions().remove(batch, id));
    if (forget.outcomesBeforeEpochMillis() > 0) {
      state.forgetReceipts(batch, forget.outcomesBeforeEpochMillis());
    }
  }

  private void mark(Batch batch, ShardCommand.Mark mark) {
    if (mark.cutId() > state.marker().cutId()) {
      long position = role.mark(batch, mark.cutId(), mark.epochMillis());
      // A branch that stopped here would hold part of a large commit.
      boolean whole = state.staged().all().values().stream().noneMatch(StagedWrites::committed);
      state.setMarker(batch, new ShardState.Marker(mark.cutId(), position, mark.valid() && whole));
    }
  }

  private void post(Batch batch, ShardRequests.Notice notice) {
    if (notice.version() > state.notice().version()) {
      state.setNotice(batch, notice);
    }
  }

  private void purge(Batch batch, DatabaseId database) {
    if (role.database(database) == null) {
      state.forgetSwitches(batch, database);
      state.shared().purge(batch, database);
      new CounterApplier(state).purge(batch, database);
    }
  }
}
