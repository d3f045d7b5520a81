package io.anabranch.catalog.history;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.HistoryRequests.Found;
import io.anabranch.protocol.HistoryRequests.Part;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Migration tools' tables as all shards of one database have them. */
public final class ToolRows {
  public static final ToolRows NONE = new ToolRows(List.of());

  /**
   * One table.
   *
   * @param rows production's; null if they are too many, or have not reached a branch
   * @param digests by shard
   */
  record Held(
      Table table,
      @Nullable List<Bytes> rows,
      List<RowChange> own,
      List<Long> digests,
      @Nullable Long pin) {
    boolean isTooLarge() {
      return rows == null && !own.isEmpty();
    }

    /** Returns production's rows without what they keep for a revert. */
    List<Bytes> visibleRows() {
      Table visible = Hidden.strip(table);
      var stored = new RowCodec(table.layout());
      var shown = new RowCodec(visible.layout());
      return Objects.requireNonNullElse(rows, List.<Bytes>of()).stream()
          .map(row -> shown.encode(stored.decode(row).subList(0, visible.columns().size())))
          .toList();
    }
  }

  private final List<Found> shards;
  private final Map<String, Held> tables = new TreeMap<>();

  public ToolRows(List<Found> shards) {
    this.shards = shards;
    shards.stream()
        .flatMap(shard -> shard.parts().stream())
        .collect(Collectors.groupingBy(part -> part.table().name()))
        .forEach((name, parts) -> tables.put(name, join(parts)));
  }

  private static Held join(List<Part> parts) {
    List<Bytes> rows =
        parts.stream()
            .flatMap(part -> Stream.ofNullable(part.rows()))
            .flatMap(List::stream)
            .toList();
    boolean whole =
        parts.stream().allMatch(part -> part.rows() != null)
            && Bytes.totalLength(rows) <= HistoryRequests.MOST_BYTES;
    return new Held(
        parts.getFirst().table(),
        whole ? rows : null,
        parts.stream().flatMap(part -> part.own().stream()).toList(),
        parts.stream().map(Part::digest).toList(),
        parts.getFirst().pin());
  }

  public List<Found> shards() {
    return shards;
  }

  public boolean isOfVersion(long version) {
    return shards.stream().allMatch(shard -> shard.schemaVersion() == version);
  }

  Collection<Held> all() {
    return tables.values();
  }

  Optional<Held> find(String name) {
    return Optional.ofNullable(tables.get(name));
  }

  Optional<Held> find(TableId id) {
    return all().stream().filter(held -> held.table().id().equals(id)).findFirst();
  }
}
