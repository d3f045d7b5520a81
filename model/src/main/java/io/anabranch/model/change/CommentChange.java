package io.anabranch.model.change;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a schema change does to the comment on the object with an id. No comment is the empty one.
 */
public record CommentChange(long object, String before, String after) {
  /** Returns the changes that take one set of comments to another. */
  public static List<CommentChange> between(Map<Long, String> before, Map<Long, String> after) {
    return net(
        Sets.union(before.keySet(), after.keySet()).stream()
            .map(id ->
                new CommentChange(id, before.getOrDefault(id, ""), after.getOrDefault(id, ""))));
  }

  /** Returns the net effect of changes that follow each other. */
  static List<CommentChange> net(Stream<CommentChange> changes) {
    Map<Long, CommentChange> net = new TreeMap<>();
    changes.forEach(change ->
        net.merge(
            change.object,
            change,
            (first, next) -> new CommentChange(first.object, first.before, next.after)));
    return net.values().stream().filter(change -> !change.before.equals(change.after)).toList();
  }
}
