package io.anabranch.shard.keys;

import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Optional;

/**
 * The foreign keys that lead to or from one table, in the order in which they act.
 *
 * @param actsOnItself whether the actions that a write of the table sets off may write it again
 */
public record Links(List<Link> all, boolean actsOnItself) {
  public static final Links NONE = new Links(List.of(), false);

  public static Links of(Schema schema, TableId table) {
    List<Link> links =
        Reference.allOf(schema).stream()
            .filter(reference -> reference.joins(table::equals))
            .map(Link::new)
            .toList();
    return links.isEmpty()
        ? NONE
        : new Links(links, Cascades.ofAnyWrite(schema, table).contains(table));
  }

  public Optional<Link> find(long key) {
    return all.stream().filter(link -> link.key().id() == key).findFirst();
  }

  /** Returns whether an update leaves a row with the parents that it had. */
  public boolean keepsParents(RowChange change) {
    for (Link link : all) {
      if (link.newlyWanted(change) != null) {
        return false;
      }
    }
    return true;
  }
}
