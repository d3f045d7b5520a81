package io.anabranch.gateway.statements;

import com.google.common.collect.Maps;
import io.anabranch.base.Scheduler;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.control.SessionRequests.Viewer;
import io.anabranch.protocol.control.TrafficRequests;
import io.anabranch.protocol.control.TrafficRequests.Scans;
import io.anabranch.protocol.control.TrafficRequests.StatementList;
import io.anabranch.query.access.AccessPath;
import io.anabranch.sql.parse.Template;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What one gateway has run, by statement and by index. Any thread may use it. */
public final class StatementStatistics implements AutoCloseable {
  private static final long MOST_BYTES = Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final Duration SAVING_GAP = Duration.ofSeconds(5);

  /** A large file is saved less often, so that it takes no more of the disk than this. */
  private static final int SAVED_BYTES_A_MILLISECOND = 200;

  /** Where the runs of one statement are counted, for as long as its user and its plan stay. */
  public static final class Meter {
    private final Tally tally;
    private final List<AtomicLong> scans;

    private Meter(Tally tally, List<AtomicLong> scans) {
      this.tally = tally;
      this.scans = scans;
    }

    /** Counts a run, or the further rows of one that was suspended. */
    public void count(boolean isCall, long rows, long nanos, long nowMillis) {
      tally.add(isCall, rows, nanos, nowMillis);
      if (isCall) {
        scans.forEach(AtomicLong::incrementAndGet);
      }
    }
  }

  private final Scheduler scheduler;
  private final @Nullable StatementsFile file;
  private final long sinceMillis;
  private final Tallies tallies;
  private final Map<IndexId, AtomicLong> indexScans = new ConcurrentHashMap<>();
  private final Map<TableId, AtomicLong> tableScans = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /** Without a file it remembers only while it runs. */
  public StatementStatistics(Scheduler scheduler, @Nullable Path path) {
    this.scheduler = scheduler;
    this.file = path == null ? null : new StatementsFile(path);
    StatementsFile.Content saved =
        Optional.ofNullable(file)
            .flatMap(StatementsFile::read)
            .orElseGet(() ->
                new StatementsFile.Content(
                    scheduler.epochMillis(), 0, List.of(), new Scans(Map.of(), Map.of())));
    sinceMillis = saved.sinceMillis();
    tallies = new Tallies(MOST_BYTES, saved.forgotten());
    saved.entries().forEach(entry -> tallies.add(entry.user(), entry.shape(), entry.totals()));
    saved.scans().ofIndexes().forEach((id, count) -> indexScans.put(id, new AtomicLong(count)));
    saved.scans().ofTables().forEach((id, count) -> tableScans.put(id, new AtomicLong(count)));
    if (file != null) {
      saveAfter(SAVING_GAP);
    }
  }

  /** Returns the meter of a statement that was planned on a schema, and reads by these paths. */
  public Meter meter(
      String user, String sql, List<@Nullable Type> types, Schema schema, List<AccessPath> paths) {
    Shape shape = Shape.of(Template.of(sql, SchemaConstants.of(schema)), types);
    return new Meter(
        tallies.of(user, shape, scheduler.epochMillis()),
        paths.stream().flatMap(AccessPath::withRivals).map(this::scansOf).toList());
  }

  private AtomicLong scansOf(AccessPath path) {
    return path.index() == null && !path.spans().getFirst().isBounded()
        ? tableScans.computeIfAbsent(path.table().id(), _ -> new AtomicLong())
        : indexScans.computeIfAbsent(
            path.index() == null ? path.table().primaryKey().id() : path.index().id(),
            _ -> new AtomicLong());
  }

  public List<Tally> tallies() {
    return tallies.list();
  }

  public StatementList list(Viewer viewer) {
    return new StatementList(
        tallies().stream()
            .filter(tally -> viewer.administrator() || viewer.user().equals(tally.user()))
            .map(Tally::counted)
            .toList());
  }

  public Scans scans() {
    return new Scans(
        Map.copyOf(Maps.transformValues(indexScans, AtomicLong::get)),
        Map.copyOf(Maps.transformValues(tableScans, AtomicLong::get)));
  }

  public long sinceMillis() {
    return sinceMillis;
  }

  public long forgotten() {
    return tallies.forgotten();
  }

  private void saveAfter(Duration gap) {
    var _ =
        scheduler
            .after(gap)
            .thenCompose(_ -> scheduler.offloadRead(() -> closed ? 0 : save()))
            .thenAccept(bytes -> {
              if (!closed) {
                saveAfter(SAVING_GAP.plusMillis(bytes / SAVED_BYTES_A_MILLISECOND));
              }
            });
  }

  private int save() {
    if (file == null || !VersionGate.allows(TrafficRequests.VERSION)) {
      return 0;
    }
    return file.save(
        new StatementsFile.Content(
            sinceMillis,
            forgotten(),
            tallies().stream()
                .map(tally -> new StatementsFile.Entry(tally.user(), tally.shape(), tally.totals()))
                .toList(),
            scans()));
  }

  @Override
  public void close() {
    closed = true;
    save();
  }
}
