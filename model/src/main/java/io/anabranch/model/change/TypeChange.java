package io.anabranch.model.change;

import io.anabranch.model.type.EnumType;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a schema change does to one enum type. A new one has no before, and a dropped one no after.
 */
public record TypeChange(@Nullable EnumType before, @Nullable EnumType after) {
  public long id() {
    return Objects.requireNonNull(before == null ? after : before).id();
  }

  /** Returns the changes that take one set of types to another. */
  public static List<TypeChange> between(Collection<EnumType> before, Collection<EnumType> after) {
    return net(
        Stream.concat(
            before.stream().map(type -> new TypeChange(type, null)),
            after.stream().map(type -> new TypeChange(null, type))));
  }

  /** Returns the net effect of changes that follow each other. */
  static List<TypeChange> net(Stream<TypeChange> changes) {
    Map<Long, TypeChange> net = new TreeMap<>();
    changes.forEach(change ->
        net.merge(change.id(), change, (first, next) -> new TypeChange(first.before, next.after)));
    return net.values().stream()
        .filter(change -> !Objects.equals(change.before, change.after))
        .toList();
  }
}
