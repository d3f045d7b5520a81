package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Folders;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A store with its loop and, in place of Raft, a list of commands that it replays after a crash.
 */
public final class Replica implements AutoCloseable {
  static final Scheduler SCHEDULER = new SystemScheduler();

  private static final Duration LIMIT = Duration.ofMinutes(2);

  private record Command(Set<TreeId> requires, Consumer<Batch> apply) {}

  final Path folder;
  private final Storage storage;
  private final Loop loop = SCHEDULER.loop("shard");
  private final List<Command> commands = new ArrayList<>();
  private long base;
  Store store;

  Replica(Path folder) {
    this(folder, Storage.tiny(SCHEDULER, false, Folders::freeBytes));
  }

  Replica(Path folder, Storage storage) {
    this.folder = folder;
    this.storage = storage;
    store = storage.open(folder, loop);
    base = store.appliedIndex();
  }

  /** Returns how many ranges a build has under way. */
  int lanes() {
    return storage.worker().threads() + 1;
  }

  <T> T ask(Function<Store, T> question) {
    return SCHEDULER.await(CompletableFuture.supplyAsync(() -> question.apply(store), loop));
  }

  void apply(Consumer<Batch> command) {
    apply(Set.of(), command);
  }

  /** Applies a command once the trees that it needs are complete. */
  void apply(Set<TreeId> requires, Consumer<Batch> command) {
    commands.add(new Command(requires, command));
    replay();
  }

  void reshape(Map<TreeId, TreeDef> trees) {
    apply(batch -> batch.reshape(new Forest(trees, Map.of())));
  }

  private void replay() {
    for (long index = store.appliedIndex(); index < base + commands.size(); index++) {
      Command command = commands.get((int) (index - base));
      long next = index + 1;
      await(command.requires());
      ask(_ -> {
        Batch batch = store.batch();
        command.apply().accept(batch);
        batch.commit(next);
        return true;
      });
    }
  }

  /** Makes the commands so far durable, and forgets them. */
  void truncate() {
    store.flush();
    base += commands.size();
    commands.clear();
  }

  void await(Collection<TreeId> trees) {
    await(trees, LIMIT);
  }

  void await(Collection<TreeId> trees, Duration limit) {
    for (TreeId tree : trees) {
      until(
          limit,
          () -> {
            BuildProgress progress = ask(s -> s.progress(tree));
            assertThat(progress.failure()).isNull();
            return progress.phase() == BuildProgress.Phase.COMPLETE;
          });
    }
  }

  public static void until(BooleanSupplier condition) {
    until(LIMIT, condition);
  }

  private static void until(Duration limit, BooleanSupplier condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("the time limit").isLessThan(deadline);
      SCHEDULER.sleep(Duration.ofMillis(2));
    }
  }

  /** Returns the index at which the store opened again. */
  long crash() {
    store.abandon();
    store = storage.open(folder, loop);
    long opened = store.appliedIndex();
    replay();
    return opened;
  }

  @Override
  public void close() {
    storage.close();
    loop.close();
  }
}
