package io.anabranch.branching.mirror;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.branch.Rules;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.support.MetaKey;
import io.anabranch.branching.written.WriteRecords;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a branch shard, in memory and in the store's meta keys. It belongs to the
 * shard's loop. The feed's position is written in the batch that holds the rows, so P is always
 * true.
 */
public final class MirrorData {
  /**
   * How far production's log has come.
   *
   * @param applied the position of the mirror, and the P of every branch that has no hold
   * @param received the last entry that is applied or spooled, or the end of the seed under way
   */
  public record FeedPosition(LogTail applied, LogTail received) {
    static final FeedPosition START = new FeedPosition(LogTail.START, LogTail.START);
  }

  /** The commit after the applied position, while it is being applied in parts. */
  public record Parts(LogTail commit, int changesApplied) {}

  private static final MetaKey<Rules> RULES = MetaKey.named("rules", Rules.class);
  private static final MetaKey<Parts> PARTS = MetaKey.named("parts", Parts.class);
  private static final MetaKey<MirrorState> MIRROR = MetaKey.named("mirror", MirrorState.class);
  private static final MetaKey<Adoption> ADOPTION = MetaKey.named("adoption", Adoption.class);
  private static final MetaKey<MirrorState.Seed> IN_PARTS =
      MetaKey.named("in-parts", MirrorState.Seed.class);
  private static final MetaKey<LostRows> LOST = MetaKey.named("lost", LostRows.class);
  private static final MetaKey<FeedPosition> FEED = MetaKey.named("feed", FeedPosition.class);
  private static final MetaKey<BranchEntry> BRANCH = MetaKey.named("branch", BranchEntry.class);
  private static final MetaKey<Done> DIVERGED = MetaKey.named("diverged", Done.class);
  private static final MetaKey<Done> TORN = MetaKey.named("torn", Done.class);
  private static final MetaKey<Long> LOCKS_CHECKED = MetaKey.named("locks-checked", Long.class);
  private static final MetaKey<Done> DROPPED = MetaKey.named("dropped", Done.class);
  private static final MetaKey<SchemaChange> HISTORY = MetaKey.named("history", SchemaChange.class);

  private final Store store;
  private final NavigableMap<Long, BranchEntry> branches;
  private final NavigableMap<Long, SchemaChange> history;
  private final WriteRecords written;
  private MirrorState mirror;
  private FeedPosition feed;
  private @Nullable Parts parts;
  private @Nullable Adoption adoption;
  private MirrorState.@Nullable Seed inParts;
  private LostRows lost;
  private boolean diverged;
  private boolean torn;
  private long locksChecked;
  private Rules rules;

  public MirrorData(Store store) {
    this.store = store;
    branches = BRANCH.readAll(store);
    history = HISTORY.readAll(store);
    written = new WriteRecords(store);
    mirror = MIRROR.read(store).orElse(MirrorState.NONE);
    feed = FEED.read(store).orElse(FeedPosition.START);
    parts = PARTS.read(store).orElse(null);
    adoption = ADOPTION.read(store).orElse(null);
    inParts = IN_PARTS.read(store).orElse(null);
    lost = LOST.read(store).orElse(LostRows.NONE);
    diverged = DIVERGED.read(store).isPresent();
    torn = TORN.read(store).isPresent();
    locksChecked = LOCKS_CHECKED.read(store).orElse(0L);
    rules = RULES.read(store).orElse(Rules.FIRST);
  }

  public Rules rules() {
    return rules;
  }

  public WriteRecords written() {
    return written;
  }

  public Store store() {
    return store;
  }

  public MirrorState mirror() {
    return mirror;
  }

  public FeedPosition feed() {
    return feed;
  }

  /** Returns the position of the mirror in a snapshot. */
  public static long positionIn(StoreReader snapshot) {
    return FEED.read(snapshot).orElse(FeedPosition.START).applied().position();
  }

  public @Nullable Parts parts() {
    return parts;
  }

  /** Returns null without a mirror, or for one that an earlier release seeded on a majority. */
  public @Nullable Adoption adoption() {
    return adoption;
  }

  /** Returns the adopted seed, while a replica may have applied this far without all its parts. */
  public MirrorState.@Nullable Seed seedInParts() {
    return inParts;
  }

  void setSeedInParts(Batch batch, MirrorState.@Nullable Seed seed) {
    if (seed != null) {
      IN_PARTS.write(batch, seed);
    } else if (inParts != null) {
      IN_PARTS.delete(batch);
    }
    inParts = seed;
  }

  /**
   * Counts this store's mirror as lost if it still lacks tables, since they will not come.
   *
   * @param keepsOthers whether those that have arrived go on answering; 0.4.0 logged seeds without
   */
  public void giveUpAbsentTables(Batch batch, boolean keepsOthers) {
    Set<TreeId> absent = store.absentTrees();
    if (adoption == null || absent.isEmpty() || lost.mirror()) {
      return;
    }
    Tables current = tables().current();
    Set<TableId> lacking =
        current.schema().tables().stream()
            .map(Table::id)
            .filter(table -> current.hasAny(table, absent))
            .collect(Collectors.toSet());
    put(batch, lost.withMirrorSince(adoption.generation(), keepsOthers ? lacking : null));
  }

  /** Returns false while the loss of one replica could lose the mirror's rows. */
  public boolean isSecured() {
    return adoption == null || adoption.secured();
  }

  /**
   * Returns who must have the seed under way before it is adopted. Adopting a later seed holds the
   * branches on their old rows, so it is never on one disk.
   */
  public BuildQuorum seedQuorum() {
    return mirror.tables() == null ? BuildQuorum.SERVING_REPLICA : BuildQuorum.MAJORITY;
  }

  /** Returns whether the mirror holds writes that production has lost. */
  public boolean diverged() {
    return diverged;
  }

  /** Returns whether the production shard last said that it lacks work which it shared. */
  public boolean torn() {
    return torn;
  }

  public LostRows lost() {
    return lost;
  }

  /** Returns false while the mirror's trees hold only part of some transaction. */
  public boolean isWhole() {
    return isWhole(mirror.tables());
  }

  boolean isWhole(@Nullable ProductionTables tables) {
    return parts == null && (tables == null || tables.largeCommitsOpen() == 0);
  }

  public Collection<BranchEntry> entries() {
    return Collections.unmodifiableCollection(branches.values());
  }

  public @Nullable BranchEntry entry(DatabaseId id) {
    return branches.get(id.value());
  }

  public @Nullable Branch branch(DatabaseId id) {
    BranchEntry entry = entry(id);
    return entry == null ? null : entry.branch();
  }

  /** Returns whether a branch is paused in this freeze. */
  public boolean isPausedIn(DatabaseId id, FreezeId freeze) {
    Branch branch = branch(id);
    return branch != null
        && branch.paused()
        && branch.hold() != null
        && branch.hold().freeze().equals(freeze);
  }

  /** Returns a branch that has started, or fails as for any database that does not exist. */
  public Branch started(DatabaseId id) {
    Branch branch = branch(id);
    if (branch == null) {
      throw noSuchBranch();
    }
    return branch;
  }

  public static SqlException noSuchBranch() {
    return new SqlException(SqlState.INVALID_CATALOG_NAME, "the branch does not exist");
  }

  public ProductionTables tables() {
    return Objects.requireNonNull(mirror.tables(), "the mirror is not seeded");
  }

  /** Returns a branch's P. */
  public LogTail applied(Branch branch) {
    return branch.hold() != null ? branch.hold().at() : feed.applied();
  }

  public Stream<Branch> branches() {
    return branches.values().stream().map(BranchEntry::branch).filter(Objects::nonNull);
  }

  public History history() {
    return new History(history, rules);
  }

  boolean wasDropped(DatabaseId id) {
    return DROPPED.at(id.value()).read(store).isPresent();
  }

  void put(Batch batch, MirrorState next) {
    mirror = next;
    MIRROR.write(batch, next);
  }

  void put(Batch batch, FeedPosition next) {
    feed = next;
    FEED.write(batch, next);
  }

  void put(Batch batch, Parts next) {
    parts = next;
    PARTS.write(batch, next);
  }

  void put(Batch batch, Adoption next) {
    adoption = next;
    ADOPTION.write(batch, next);
  }

  void put(Batch batch, LostRows next) {
    lost = next;
    LOST.write(batch, next);
  }

  void put(Batch batch, Rules next) {
    rules = next;
    RULES.write(batch, next);
  }

  void forgetSeeds(Batch batch) {
    adoption = null;
    ADOPTION.delete(batch);
    setSeedInParts(batch, null);
    lost = LostRows.NONE;
    LOST.delete(batch);
  }

  void setDiverged(Batch batch, boolean now) {
    if (now) {
      DIVERGED.write(batch, Done.DONE);
    } else if (diverged) {
      DIVERGED.delete(batch);
    }
    diverged = now;
  }

  /** Returns the last term of a start after which the shard was found to have all its locks. */
  public long locksChecked() {
    return locksChecked;
  }

  void setLocksChecked(Batch batch, long term) {
    locksChecked = term;
    LOCKS_CHECKED.write(batch, term);
  }

  void setTorn(Batch batch, boolean now) {
    torn = now;
    if (now) {
      TORN.write(batch, Done.DONE);
    } else {
      TORN.delete(batch);
    }
  }

  void forgetParts(Batch batch) {
    parts = null;
    PARTS.delete(batch);
  }

  void put(Batch batch, BranchEntry entry) {
    branches.put(entry.id().value(), entry);
    BRANCH.at(entry.id().value()).write(batch, entry);
  }

  void drop(Batch batch, DatabaseId id) {
    branches.remove(id.value());
    BRANCH.at(id.value()).delete(batch);
    written.drop(batch, id);
    DROPPED.at(id.value()).write(batch, Done.DONE);
  }

  void remember(Batch batch, long fromVersion, SchemaChange change) {
    history.put(fromVersion, change);
    HISTORY.at(fromVersion).write(batch, change);
  }

  void forgetHistory(Batch batch) {
    history.keySet().forEach(version -> HISTORY.at(version).delete(batch));
    history.clear();
  }
}
