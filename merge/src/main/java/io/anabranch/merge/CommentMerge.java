package io.anabranch.merge;

import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.View;
import io.anabranch.sql.print.SqlPrinter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the comments, once the objects are merged. A comment goes with an object that is dropped.
 */
final class CommentMerge {
  /** What matches an object that both sides added. */
  private record Place(SchemaObject.Kind kind, @Nullable TableId table, String name) {}

  private CommentMerge() {}

  static Map<Long, String> merge(
      Schema base, Schema production, Schema branch, Schema merged, Conflicts conflicts) {
    Map<Long, String> comments = new HashMap<>();
    if (production.comments().isEmpty() && branch.comments().isEmpty()) {
      return comments;
    }
    Map<Place, String> twins = onNewObjects(base, branch, merged);
    SchemaObject.allOf(merged)
        .forEach(object -> {
          String old = base.comments().getOrDefault(object.id(), "");
          String ours = production.comments().getOrDefault(object.id(), "");
          String theirs =
              branch
                  .comments()
                  .getOrDefault(object.id(), twins.getOrDefault(place(object, merged), ""));
          conflicts.attempt(
              () ->
                  new Conflicts.Subject(
                      name(object), describe(old), describe(ours), describe(theirs)),
              () -> comments.put(object.id(), Clash.pick("comment", old, ours, theirs)));
        });
    return comments;
  }

  /** Returns how a diff names an object's comment. */
  static String name(SchemaObject object) {
    String owner =
        switch (object.kind()) {
          case TYPE, TABLE, INDEX, SEQUENCE, DOMAIN, VIEW -> "";
          case COLUMN, CONSTRAINT -> Objects.requireNonNull(object.table()).name() + ".";
        };
    return "comment on "
        + object.kind().name().toLowerCase(Locale.ROOT)
        + " "
        + owner
        + object.name();
  }

  private static Map<Place, String> onNewObjects(Schema base, Schema branch, Schema merged) {
    Set<Long> old = SchemaObject.allOf(base).map(SchemaObject::id).collect(Collectors.toSet());
    Map<Place, String> comments = new HashMap<>();
    SchemaObject.allOf(branch)
        .filter(object -> !old.contains(object.id()) && branch.comments().containsKey(object.id()))
        .forEach(object ->
            comments.put(place(object, merged), branch.comments().getOrDefault(object.id(), "")));
    return comments;
  }

  private static Place place(SchemaObject object, Schema merged) {
    Table table = object.table();
    return new Place(
        object.kind(),
        table == null
            ? null
            : merged
                .findTable(table.id())
                .or(() -> merged.findDefinition(table.id().value()).map(_ -> table))
                .or(() -> merged.findTable(table.name()))
                .or(() -> merged.find(View.class, table.name()).map(view -> view.asTable(merged)))
                .orElse(table)
                .id(),
        object.name());
  }

  private static String describe(String comment) {
    return comment.isEmpty() ? Conflicts.ABSENT : SqlPrinter.literal(comment);
  }
}
