package io.anabranch.catalog.state;

import io.anabranch.backup.archive.Timeline;
import io.anabranch.backup.store.Location;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A restore into this cluster. It goes through its stages in the order in which they are declared,
 * and can fail, leaving the cluster empty, until it is {@link Opening}.
 *
 * @param wanted null for the latest time
 * @param requester as they were then, since the backup may give that name another token
 * @param abandoned true if it may take a time of an abandoned history, and otherwise null
 */
public record Restore(
    long id,
    String user,
    Location location,
    @Nullable Instant wanted,
    Stage stage,
    @Nullable User requester,
    @Nullable Boolean abandoned) {
  /** How far it has come. */
  public sealed interface Stage {}

  /** The moment is being looked up. */
  @WireTag(0xbac020)
  public record Choosing() implements Stage {}

  /** Every replica makes its tables, and keeps them aside. */
  @WireTag(0xbac021)
  public record Rebuilding(UUID owner, Timeline.Choice choice) implements Stage {}

  /** The catalog has its records, and the shards take their tables. It needs the backup no more. */
  @WireTag(0xbac022)
  public record Opening(
      Instant time,
      Schema stored,
      List<Long> positions,
      Map<Long, Long> counters,
      @Nullable Map<Integer, Map<TableId, Long>> keyMarksByShard)
      implements Stage {}

  /** Production is as it was at that time. */
  @WireTag(0xbac023)
  public record Finished(Instant time) implements Stage {}

  /** Nothing has changed. */
  @WireTag(0xbac024)
  public record Failed(Failure failure) implements Stage {}

  public Restore with(Stage next) {
    return new Restore(id, user, location, wanted, next, requester, abandoned);
  }

  public boolean takesAbandoned() {
    return abandoned != null;
  }

  public boolean isUnderWay() {
    return !(stage instanceof Finished || stage instanceof Failed);
  }
}
