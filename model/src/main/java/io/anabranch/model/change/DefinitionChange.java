package io.anabranch.model.change;

import io.anabranch.model.schema.Definition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a schema change does to one definition. A new one has no before, and a dropped one no after.
 */
public record DefinitionChange(@Nullable Definition before, @Nullable Definition after) {
  public long id() {
    return Objects.requireNonNull(before == null ? after : before).id();
  }

  /** Returns the changes that take one set of definitions to another, oldest first. */
  public static List<DefinitionChange> between(
      Collection<Definition> before, Collection<Definition> after) {
    return net(
        Stream.concat(
            before.stream().map(old -> new DefinitionChange(old, null)),
            after.stream().map(made -> new DefinitionChange(null, made))));
  }

  /** Returns the net effect of changes that follow each other. */
  static List<DefinitionChange> net(Stream<DefinitionChange> changes) {
    Map<Long, DefinitionChange> net = new TreeMap<>();
    changes.forEach(change ->
        net.merge(
            change.id(), change, (first, next) -> new DefinitionChange(first.before, next.after)));
    return net.values().stream()
        .filter(change -> !Objects.equals(change.before, change.after))
        .toList();
  }

  /** Returns the definition before and after, as far as it is there. */
  public Stream<Definition> versions() {
    return Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after));
  }

  DefinitionChange reversed() {
    return new DefinitionChange(after, before);
  }
}
