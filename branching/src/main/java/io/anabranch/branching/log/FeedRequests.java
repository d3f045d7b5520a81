package io.anabranch.branching.log;

import io.anabranch.base.Bytes;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.files.FileManifest;
import io.anabranch.shard.role.Wholeness;
import io.anabranch.store.ExportPart;
import io.anabranch.store.TreeId;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All that a branch node may ask of a production shard. None of it changes production. */
public final class FeedRequests {
  private FeedRequests() {}

  /** A request that must not delay production's clients. */
  public interface Bulk<R> extends Request<R> {
    @Override
    default Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * Reads the change log, waiting if there is nothing new. The offset continues an oversized entry.
   */
  public record ReadLog(long from, int offset, int waitMillis) implements Bulk<LogPage> {}

  /**
   * Entries from the position asked for, or none if the log no longer holds it.
   *
   * @param bytesLeft above zero when the run is a slice of one that holds an oversized entry
   */
  public record LogPage(
      long firstHeld, long lastPosition, int bytesLeft, LogRun run, Wholeness wholeness) {}

  /**
   * Asks one replica to keep a checkpoint for as long as it is being read. One that knows its files
   * to be damaged answers {@code XX001}.
   */
  public record LeaseCheckpoint(long leastPosition) implements Bulk<Checkpoint> {}

  /**
   * A shard's files at one position, and the replica that holds them.
   *
   * @param parts those of the files that can come after the adoption, or null if none can
   */
  public record Checkpoint(
      NodeId holder,
      FileManifest manifest,
      LogTail tail,
      ProductionTables tables,
      @Nullable List<ExportPart> parts) {
    private static final char PART_MARK = '_';

    public Checkpoint inOnePiece() {
      return new Checkpoint(holder, manifest, tail, tables, null);
    }

    /** Leaves out the parts that no present table has, such as those that a revert keeps. */
    public long bytesOfTables() {
      Set<TreeId> present = tables.current().trees();
      Set<String> others =
          Objects.requireNonNullElse(parts, List.<ExportPart>of()).stream()
              .filter(part -> Collections.disjoint(part.trees(), present))
              .flatMap(part -> part.files().stream())
              .collect(Collectors.toSet());
      return manifest.files().stream()
          .filter(file -> !others.contains(file.name()))
          .mapToLong(FileManifest.Entry::bytes)
          .sum();
    }

    /** Returns the id under which some of the files are fetched. */
    public String idOfPart(int number) {
      return manifest.id() + PART_MARK + number;
    }

    /** Returns the id of the checkpoint, given its own or that of a part. */
    public static String idOfWhole(String id) {
      return id.indexOf(PART_MARK) < 0 ? id : id.substring(0, id.indexOf(PART_MARK));
    }
  }

  /** Tells a replica that a copy of its checkpoint was damaged. It checks its files for itself. */
  public record InspectFiles() implements Bulk<Done> {}

  /** Keeps a lease from running out, although nothing is being read. */
  public record RenewCheckpoint(String id) implements Bulk<Done> {}

  /** Ends a lease before it runs out. */
  public record ReleaseCheckpoint(String id) implements Bulk<Done> {}

  /** Reads the schema changes that lead from one version to another. */
  public record ReadHistory(long fromVersion, long toVersion) implements Bulk<Changes> {}

  /** Schema changes, each under the version that it started from. */
  public record Changes(NavigableMap<Long, SchemaChange> byVersion) {}

  /** Asks the leader to keep a view of its tables for as long as it is being read. */
  public record Pin() implements Bulk<Pinned> {}

  /** A view of production at one position. */
  public record Pinned(long id, long position) {}

  /** Reads the next run of a pinned table's rows, or only their digest. */
  public record ReadPinned(long id, TableId table, Bytes from, boolean withRows)
      implements Bulk<Run> {}

  /** The rows in a range of keys. */
  public record Run(KeyRange range, long digest, NavigableMap<Bytes, Bytes> rows) {}

  /** Ends a view before it runs out. */
  public record Unpin(long id) implements Bulk<Done> {}
}
