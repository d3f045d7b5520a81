package io.anabranch.gateway.introspect;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.TableSize;
import io.anabranch.protocol.control.TrafficRequests;
import io.anabranch.query.run.Execution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The disk that one replica of every shard uses, as one statement sees it. */
final class Sizes {
  /** A table on one shard. */
  private record Part(int shard, Table table, TableSize size) {}

  static final SystemTable<?> OF_SHARDS =
      SystemTable.ofSchema(Sizes::parts)
          .number("shard", Part::shard)
          .number("relid", part -> Oids.of(part.table().id()))
          .name("relname", part -> part.table().name())
          .column("n_live_tup", Type.BIGINT, part -> part.size().rows())
          .column("total_bytes", Type.BIGINT, part -> part.size().diskBytes());

  /** Empty while the shards may be of a release that does not tell. */
  private final List<Map<TableId, TableSize>> shards = new ArrayList<>();

  private Sizes(Session session) {
    if (!VersionGate.allows(TrafficRequests.VERSION)) {
      session.warn(
          new SqlException(SqlState.WARNING, "sizes are NULL until: anabranch upgrade finish"));
      return;
    }
    for (SwitchRequests.Sizes shard : session.services().cluster().sizes(session.databaseId())) {
      Map<TableId, TableSize> tables = new HashMap<>();
      shard.tables().forEach(size -> tables.put(size.table(), size));
      shards.add(tables);
    }
  }

  static Sizes of(Execution execution) {
    return execution.once(
        Sizes.class, Sizes.class, () -> new Sizes(Exchange.of(execution).session()));
  }

  private static List<Part> parts(Execution execution) {
    List<Map<TableId, TableSize>> shards = of(execution).shards;
    List<Part> parts = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (Table table : Catalog.of(execution).tables()) {
        TableSize size = shards.get(shard).get(table.id());
        if (size != null) {
          parts.add(new Part(shard, table, size));
        }
      }
    }
    return parts;
  }

  @Nullable Long rows(Table table) {
    return sum(table, TableSize::rows);
  }

  /** The rows are stored by their primary key, so that takes nothing of its own. */
  @Nullable Long withoutIndexes(Rel relation) {
    if (relation instanceof Rel.OfIndex(Catalog.Key key)) {
      IndexId id = key.index().id();
      return sum(key.table(), size -> size.ofIndexes().getOrDefault(id, 0L));
    }
    return ofTable(relation, size -> Math.max(0, size.diskBytes() - indexBytes(size)));
  }

  @Nullable Long ofIndexes(Rel relation) {
    return ofTable(relation, Sizes::indexBytes);
  }

  @Nullable Long withIndexes(Rel relation) {
    return relation instanceof Rel.OfIndex
        ? withoutIndexes(relation)
        : ofTable(relation, TableSize::diskBytes);
  }

  @Nullable Long ofAll() {
    return shards.isEmpty()
        ? null
        : shards.stream()
            .flatMap(tables -> tables.values().stream())
            .mapToLong(TableSize::diskBytes)
            .sum();
  }

  private static long indexBytes(TableSize size) {
    return size.ofIndexes().values().stream().mapToLong(Long::longValue).sum();
  }

  private @Nullable Long ofTable(Rel relation, ToLongFunction<TableSize> measure) {
    return relation instanceof Rel.OfTable table ? sum(table.table(), measure) : Long.valueOf(0);
  }

  private @Nullable Long sum(Table table, ToLongFunction<TableSize> measure) {
    return shards.isEmpty()
        ? null
        : shards.stream()
            .map(tables -> tables.get(table.id()))
            .mapToLong(size -> size == null ? 0 : measure.applyAsLong(size))
            .sum();
  }
}
