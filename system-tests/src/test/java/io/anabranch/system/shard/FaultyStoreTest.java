package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.drive.Archiver;
import io.anabranch.backup.drive.BackupHost;
import io.anabranch.backup.drive.Coverage;
import io.anabranch.backup.drive.Replicas;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Strikes a running backup's store so many calls after it has recovered from the last blow, under
 * writes, new bases and sweeps. {@code -Dstride=1} tries every call of a round. The backup's own
 * pauses are shortened, and times stay real.
 */
class FaultyStoreTest extends ShardsFixture {
  @RegisterExtension static final NewestVersion VERSION = new NewestVersion();

  private static final int HASTE = 40;
  private static final int CALLS_OF_A_ROUND = 90;
  private static final int STRIDE = Integer.getInteger("stride", 19);
  private static final Duration OUTAGE = Duration.ofMillis(150);

  private enum Fault {
    FAILS,
    DELAYS,
    FILLS,
    UNMOUNTS,
    ROLLS_BACK
  }

  private final class Host implements BackupHost {
    @Override
    public boolean isWanted() {
      return wanted;
    }

    @Override
    public Duration keep() {
      return Duration.ofSeconds(30);
    }

    @Override
    public long nextNumber() {
      return numbers.incrementAndGet();
    }

    @Override
    public boolean gave(long number) {
      return true;
    }

    @Override
    public void skipNumbersThrough(long used) {}

    @Override
    public Optional<Records> records(long schemaVersion) {
      return Optional.of(new Records(0, () -> Bytes.EMPTY));
    }

    @Override
    public void reportGap(String reason) {
      gaps.add(reason);
    }
  }

  private final AtomicLong numbers = new AtomicLong();
  private final AtomicInteger callsUntilFault = new AtomicInteger(-1);
  private final List<String> gaps = new CopyOnWriteArrayList<>();
  private final Set<Thread> uncheckedCallers = ConcurrentHashMap.newKeySet();
  private final Lock deletions = new ReentrantLock();
  private final List<Instant> begun = new ArrayList<>();
  private final List<Instant> acknowledged = new ArrayList<>();
  private volatile boolean wanted = true;
  private volatile Fault fault;
  private volatile boolean struck;
  private Path mount;
  private volatile Path disk;
  private volatile Path image;
  private BackupId backup;
  private Archiver archiver;
  @AutoClose private Shards empty;

  @AfterEach
  void stopBackup() {
    wanted = false;
    Failpoints.listen(null);
  }

  @Test
  void everyTimeThatIsOfferedRestores() {
    start();
    for (Fault each : Fault.values()) {
      for (int call = 1 + each.ordinal() % STRIDE; call <= CALLS_OF_A_ROUND; call += STRIDE) {
        strike(each, call);
        whileNothingExpires(this::requireEveryTime);
      }
      assertThat(gaps.isEmpty() || each == Fault.ROLLS_BACK)
          .as("%s left the gaps %s", each, gaps)
          .isTrue();
      whileNothingExpires(held -> List.of(held.earliest(), held.latest()).forEach(this::restore));
    }
  }

  private void start() {
    mount = folder.resolve("mount");
    disk = Folders.create(folder.resolve("disk"));
    mountAt(disk);
    backup = new BackupId(Location.parse(mount.toString()), UUID.randomUUID());
    Archive.at(backup.location()).claim(backup.owner(), Shards.COUNT);
    Failpoints.listen(this::onCall);
    archiver =
        new Archiver(
            backup,
            0,
            new Replicas(shards.catalog, hasty(), shards::replicas),
            new Host(),
            deletions);
    archiver.start();
    recover();
  }

  private Scheduler hasty() {
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) -> {
          if (method.getName().equals("nanos")) {
            return shards.scheduler.nanos() * HASTE;
          }
          if (arguments != null && arguments[0] instanceof Duration pause) {
            arguments[0] = pause.dividedBy(HASTE);
          }
          try {
            return method.invoke(shards.scheduler, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private void strike(Fault next, int call) {
    if (next == Fault.ROLLS_BACK) {
      image = Folders.create(folder.resolve("image-" + call));
      whileNothingExpires(_ -> copy(disk, image));
      recover();
    }
    int gapsBefore = gaps.size();
    uncheckedCallers.clear();
    fault = next;
    callsUntilFault.set(call);
    shards.until(() -> write() && struck);
    // A mount that goes and returns within one call cannot be noticed until the next check.
    shards.until(
        () -> next != Fault.UNMOUNTS || uncheckedCallers.stream().noneMatch(Thread::isAlive));
    write();
    shards.scheduler.sleep(OUTAGE);
    struck = false;
    mountAt(disk);
    shards.until(() -> write() && (next != Fault.ROLLS_BACK || gaps.size() > gapsBefore));
    recover();
  }

  private void onCall(String point) {
    if (!point.matches("backup[.](read|write|list|delete)")) {
      return;
    }
    if (point.endsWith("read") || point.endsWith("delete")) {
      uncheckedCallers.remove(Thread.currentThread());
    } else {
      uncheckedCallers.add(Thread.currentThread());
    }
    if (callsUntilFault.decrementAndGet() == 0) {
      if (fault == Fault.UNMOUNTS) {
        mountAt(Folders.create(folder.resolve("bare")));
      } else if (fault == Fault.ROLLS_BACK) {
        disk = image;
        mountAt(disk);
      }
      struck = true;
    }
    if (struck && fault == Fault.DELAYS) {
      shards.scheduler.sleep(OUTAGE);
    } else if (struck
        && (fault == Fault.FAILS || (fault == Fault.FILLS && point.endsWith("write")))) {
      throw new SqlException(SqlState.IO_ERROR, "the store " + fault);
    }
  }

  private void recover() {
    Instant now = Instant.now();
    shards.until(() ->
        write()
            && archiver.problem().isEmpty()
            && archiver.coverage().filter(held -> held.latest().isAfter(now)).isPresent());
  }

  private boolean write() {
    begun.add(Instant.now());
    t.insert(0, 100 + begun.size(), 0).count(session);
    acknowledged.add(Instant.now());
    return true;
  }

  private void whileNothingExpires(Consumer<Coverage> check) {
    deletions.lock();
    try {
      check.accept(archiver.coverage().orElseThrow());
    } finally {
      deletions.unlock();
    }
  }

  private void requireEveryTime(Coverage held) {
    Archive archive = Archive.of(backup);
    Timeline timeline = Timeline.read(archive);
    Set<IndexFile> chosen = new HashSet<>();
    for (Instant time = held.earliest(); !time.isAfter(held.latest()); time = time.plusMillis(10)) {
      chosen.add(timeline.at(time).file());
    }
    chosen.forEach(archive::requireRestorable);
  }

  private void restore(Instant time) {
    Archive archive = Archive.of(backup);
    Timeline.Choice choice = Timeline.read(archive).at(time);
    Index.Point point = choice.point();
    Generation.Base base = archive.generation(choice.file().generation()).bases().getFirst();
    long id = numbers.incrementAndGet();
    var order =
        new BackupRequests.Rebuild(
            id,
            backup,
            choice.file().run(),
            base,
            point.stamp(),
            point.positions().getFirst(),
            archive.index(choice.file()).saved().getFirst());
    var orders = new Replicas(empty().catalog, shards.scheduler, shards::replicas);
    NodeId node = shards.replicas(0).getFirst();
    shards.until(() -> orders.ask(node, 0, order) instanceof BackupRequests.Rebuilt);

    var stale = new BackupRequests.Rebuild(id - 1, backup, order.run(), base, 0, 0, null);
    assertThatThrownBy(() -> orders.ask(node, 0, stale)).hasMessageContaining("a later restore");

    // One write is made at a time, and each moment is begun after the one before it.
    Instant earlier =
        Timeline.read(archive).files().stream()
            .map(IndexFile::latest)
            .filter(point.time()::isAfter)
            .max(Comparator.naturalOrder())
            .orElse(Instant.EPOCH);
    assertThat(((BackupRequests.Rebuilt) orders.ask(node, 0, order)).entries() - 2)
        .as("the rows of %s", time)
        .isBetween(
            acknowledged.stream().filter(earlier.minusMillis(1)::isAfter).count(),
            begun.stream().filter(point.time()::isAfter).count());
  }

  private Shards empty() {
    if (empty == null) {
      empty = new Shards(folder.resolve("restored"));
      empty.leader(0);
      empty.until(() -> empty.replicas(0).stream().allMatch(node -> empty.status(node).caughtUp()));
    }
    return empty;
  }

  private synchronized void mountAt(Path target) {
    try {
      Path link = Files.createSymbolicLink(folder.resolve("next-mount"), target);
      Files.move(link, mount, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What is named last is copied first, so the image is one that the store could have had. */
  private static void copy(Path from, Path to) {
    try {
      for (String part :
          List.of("backup", "latest", "moments", "generations", "records", "shard-0", "shard-1")) {
        copyTree(from.resolve(part), to.resolve(part));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copyTree(Path from, Path to) throws IOException {
    Files.copy(from, to);
    if (Files.isDirectory(from)) {
      for (Path child : Folders.list(from)) {
        if (!DurableFiles.isDraft(child)) {
          copyTree(child, to.resolve(child.getFileName()));
        }
      }
    }
  }
}
