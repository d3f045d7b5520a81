package io.anabranch.model.change;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The creation or the drop of what SQL calls a schema. It is nothing but its name. */
public record NamespaceChange(String name, boolean created) {
  /** Returns the changes that take one set of names to another. */
  public static List<NamespaceChange> between(Collection<String> before, Collection<String> after) {
    return net(
        Stream.concat(
            before.stream().map(name -> new NamespaceChange(name, false)),
            after.stream().map(name -> new NamespaceChange(name, true))));
  }

  /** Returns the net effect of changes that follow each other. */
  static List<NamespaceChange> net(Stream<NamespaceChange> changes) {
    Map<String, NamespaceChange> net = new TreeMap<>();
    changes.forEach(change ->
        net.merge(change.name, change, (first, next) -> first.equals(next) ? first : null));
    return List.copyOf(net.values());
  }

  NamespaceChange reversed() {
    return new NamespaceChange(name, !created);
  }
}
