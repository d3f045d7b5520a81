package io.anabranch.catalog.backup;

import com.google.common.collect.Maps;
import io.anabranch.backup.drive.BackupHost;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.catalog.drive.SchemaLimit;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.MaskPolicy;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionHistory;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.SavedRecords;
import io.anabranch.catalog.state.User;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.CallException;
import io.anabranch.protocol.control.HistoryId;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives one backup what it needs of the catalog, for one term. */
final class CatalogHost implements BackupHost {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogHost.class);

  /**
   * Many may wait for the store, so none holds a copy of the audit log, which every command
   * changes.
   */
  private record Snapshot(
      SequencedMap<String, User> users,
      SequencedMap<Long, Merge> merges,
      SequencedMap<Long, RevertWindow> windows,
      long lastAudited,
      ProductionHistory.Ages ages,
      CatalogState.@Nullable Loss loss,
      long schemaHeapBytes,
      @Nullable MaskPolicy masks) {}

  private record Encoded(Snapshot snapshot, Bytes bytes) {}

  private final CatalogTerm term;
  private final long number;
  private final Counter gaps;
  private final Map<Long, Long> heapOfLastVersion = new ConcurrentHashMap<>();
  private @Nullable Encoded last;

  CatalogHost(CatalogTerm term, long number, Counter gaps) {
    this.gaps = gaps;
    this.term = term;
    this.number = number;
  }

  @Override
  public boolean isWanted() {
    try {
      return isWanted(term.state());
    } catch (CallException.NotLeader _) {
      return false;
    }
  }

  boolean isWanted(CatalogState state) {
    return state.backups().running().filter(backup -> backup.number() == number).isPresent();
  }

  @Override
  public Duration keep() {
    return term.state()
        .backups()
        .running()
        .filter(backup -> backup.number() == number)
        .orElseThrow(CancellationException::new)
        .keep();
  }

  @Override
  public long nextNumber() {
    return term.decide(Draft::nextOrder);
  }

  @Override
  public boolean gave(long number) {
    term.confirm();
    return term.state().gave(number);
  }

  @Override
  public void skipNumbersThrough(long used) {
    term.skipNumbersThrough(HistoryId.countOf(used));
  }

  @Override
  public Optional<Records> records(long schemaVersion) {
    term.confirm();
    CatalogState state = term.state();
    var snapshot =
        new Snapshot(
            state.users(),
            state.merges(),
            state.windows(),
            state.audit().lastEntry().getKey(),
            state.production().ages(),
            state.loss(),
            heapOf(state.production().current()),
            state.maskPolicy());
    return state.production().current().version() == schemaVersion
        ? Optional.of(new Records(state.lastNumber(), () -> encode(snapshot)))
        : Optional.empty();
  }

  private long heapOf(Schema schema) {
    heapOfLastVersion.keySet().retainAll(Set.of(schema.version()));
    return heapOfLastVersion.computeIfAbsent(schema.version(), _ -> SchemaLimit.heapOf(schema));
  }

  private synchronized Bytes encode(Snapshot snapshot) {
    if (last == null || !last.snapshot().equals(snapshot)) {
      var audit =
          new LinkedHashMap<>(
              Maps.filterKeys(term.state().audit(), entry -> entry <= snapshot.lastAudited()));
      var records =
          new SavedRecords(
              snapshot.users(),
              snapshot.merges(),
              snapshot.windows(),
              audit,
              snapshot.ages(),
              snapshot.loss(),
              snapshot.schemaHeapBytes(),
              snapshot.masks());
      last = new Encoded(snapshot, Wire.encode(SavedRecords.class, records.settled()));
    }
    return last.bytes();
  }

  @Override
  public void reportGap(String reason) {
    LOG.error("The backup has a gap, and takes a new base: {}", reason);
    gaps.increment();
    term.update(draft ->
        draft.audit(Bystander.SYSTEM_USER, "backup.gap", CatalogState.PRODUCTION_NAME, reason));
  }
}
