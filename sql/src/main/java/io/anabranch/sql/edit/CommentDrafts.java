package io.anabranch.sql.edit;

import io.anabranch.model.change.CommentChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A schema's comments while they are edited. */
final class CommentDrafts {
  private final Schema base;
  private final Map<Long, String> comments;

  CommentDrafts(Schema base) {
    this.base = base;
    this.comments = new HashMap<>(base.comments());
  }

  void put(long object, String text) {
    comments.put(object, text);
  }

  void move(long from, long to) {
    comments.computeIfAbsent(to, _ -> comments.get(from));
  }

  /** Adds the comments' changes to all the others. A comment is dropped with its object. */
  SchemaChange addTo(SchemaChange others) {
    if (comments.isEmpty()) {
      return others;
    }
    Map<Long, String> kept = new HashMap<>(comments);
    kept.keySet()
        .retainAll(
            SchemaObject.allOf(others.applyTo(base))
                .map(SchemaObject::id)
                .collect(Collectors.toSet()));
    return SchemaChange.join(
        List.of(
            others,
            SchemaChange.ofDefinitions(List.of(), CommentChange.between(base.comments(), kept))));
  }
}
