package io.anabranch.branching;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.role.Wholeness;
import io.anabranch.store.Batch;
import io.anabranch.store.BuildProgress;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A shard of one replica with no Raft log, so that a test can drive a role and reach into its
 * store.
 */
final class LoneShard implements ShardHost, AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(2);
  private final Scheduler scheduler;
  private final Path folder;
  private final Loop loop;
  private final Store store;
  final ShardRole role;
  volatile boolean inGroup = true;
  volatile boolean full;
  volatile long startTerm;
  private volatile boolean withholding;
  private volatile boolean upgraded;

  LoneShard(
      Scheduler scheduler, Storage storage, Path folder, Function<ShardHost, ShardRole> roles) {
    this(scheduler, storage, folder, roles, true);
  }

  LoneShard(
      Scheduler scheduler,
      Storage storage,
      Path folder,
      Function<ShardHost, ShardRole> roles,
      boolean upgraded) {
    this.upgraded = upgraded;
    this.scheduler = scheduler;
    this.folder = folder;
    loop = scheduler.loop("shard");
    store = storage.open(folder.resolve("store"), loop);
    role = roles.apply(this);
    run(() -> {
      role.load();
      role.startLeading();
    });
  }

  <T> T get(Supplier<T> task) {
    return scheduler.await(
        CompletableFuture.supplyAsync(task, loop).orTimeout(30, TimeUnit.SECONDS));
  }

  void run(Runnable task) {
    get(() -> {
      task.run();
      return true;
    });
  }

  /** Applies something as one command. */
  void step(Consumer<Batch> command) {
    run(() -> apply(command));
  }

  /** Ends the part of the log that an earlier release wrote. */
  void upgrade() {
    upgraded = true;
    run(() -> {
      role.stopLeading();
      role.load();
      role.startLeading();
    });
  }

  /** Keeps any branch from being told meanwhile that it has caught up. */
  void withholdCatchUps(Runnable work) {
    withholding = true;
    work.run();
    withholding = false;
  }

  void awaitBuilt(DatabaseId id, SwitchPlan plan) {
    whenBuilt(id, plan, () -> true);
  }

  /**
   * Swaps unless rows do not fit, and returns those. It does so in the task that finds the trees
   * complete, since on a real shard nothing replaces the trees of an armed switch.
   */
  List<Misfit> finishSwitch(DatabaseId id, SwitchPlan plan) {
    return whenBuilt(
        id,
        plan,
        () -> {
          List<Misfit> misfits = role.database(id).switchMisfits(plan, store, 10).first();
          if (misfits.isEmpty()) {
            apply(batch -> role.swap(batch, id, plan, 0));
          } else {
            apply(batch -> role.cancelSwitch(batch, id, plan, 0));
          }
          return misfits;
        });
  }

  private <T> T whenBuilt(DatabaseId id, SwitchPlan plan, Supplier<T> then) {
    BooleanSupplier built =
        () -> role.database(id).switchPlanned() && has(role.database(id).switchTrees(plan));
    return scheduler.await(
        get(() -> when(built).thenApply(_ -> then.get())).orTimeout(30, TimeUnit.SECONDS));
  }

  private void apply(Consumer<Batch> command) {
    Batch batch = store.batch();
    command.accept(batch);
    batch.commit(store.appliedIndex() + 1);
    role.applied();
  }

  private boolean has(Set<TreeId> trees) {
    return trees.stream()
        .allMatch(tree ->
            store.staged().contains(tree)
                || (store.forest().trees().containsKey(tree)
                    && store.progress(tree).phase() == BuildProgress.Phase.COMPLETE));
  }

  private CompletableFuture<Void> when(BooleanSupplier condition) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    poll(condition, done);
    return done;
  }

  private void poll(BooleanSupplier condition, CompletableFuture<Void> done) {
    if (done.isDone() || condition.getAsBoolean()) {
      done.complete(null);
    } else {
      loop.schedule(POLL, () -> poll(condition, done));
    }
  }

  @Override
  public int shard() {
    return 0;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Scheduler scheduler() {
    return scheduler;
  }

  @Override
  public Store store() {
    return full
        ? Reflection.newProxy(
            Store.class,
            (_, method, arguments) ->
                method.getName().equals("freeDiskBytes") ? 0L : method.invoke(store, arguments))
        : store;
  }

  @Override
  public Path folder() {
    return folder;
  }

  @Override
  public CompletableFuture<Void> propose(Bytes command) {
    if (!upgraded && MirrorCommand.decode(command) instanceof MirrorCommand.Upgrade) {
      return new CompletableFuture<>();
    }
    return when(() ->
            !(withholding && MirrorCommand.decode(command) instanceof MirrorCommand.CaughtUp)
                && has(role.requires(command)))
        .thenRunAsync(() -> apply(batch -> role.apply(batch, command)), loop);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> awaitTrees(Set<TreeId> trees, BuildQuorum quorum) {
    return when(() -> has(trees));
  }

  @Override
  public OptionalLong snapshotBytes() {
    return OptionalLong.empty();
  }

  @Override
  public CompletableFuture<Boolean> logLacks(Predicate<Bytes> sought) {
    throw new AssertionError("a lone shard has no peers to ask");
  }

  @Override
  public boolean switching() {
    return false;
  }

  @Override
  public boolean isCommitting(DatabaseId database, TableId table) {
    return false;
  }

  @Override
  public boolean stalled() {
    return false;
  }

  @Override
  public void retryApply() {}

  @Override
  public void refetch(String reason) {
    throw new AssertionError(reason);
  }

  @Override
  public void inspect() {
    throw new AssertionError("a copy was damaged");
  }

  @Override
  public boolean inGroup() {
    return inGroup;
  }

  @Override
  public long startTerm() {
    return startTerm;
  }

  @Override
  public Wholeness wholeness() {
    return Wholeness.WHOLE;
  }

  @Override
  public String damage() {
    return null;
  }

  @Override
  public void close() {
    run(role::close);
    loop.close();
    store.abandon();
  }

  @Override
  public List<NodeId> voters() {
    return List.of();
  }
}
