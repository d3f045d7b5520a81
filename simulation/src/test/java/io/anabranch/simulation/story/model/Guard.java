package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * What is sure of a merge request without {@code --without-rows} (merging.md).
 *
 * @param written whether any write has run on the branch
 * @param requested whether it has had a request, which exempts some later rows
 * @param migrated the tables that had own writes at its latest DDL, and have had ever since
 * @param checked the columns to which it has ever added a check, for {@link Losses}
 */
record Guard(boolean written, boolean requested, List<Integer> migrated, Set<Integer> checked) {
  static final Guard NEW = new Guard(false, false, List.of(), Set.of());

  Guard afterWrite() {
    return new Guard(true, requested, migrated, checked);
  }

  Guard afterRequest() {
    return new Guard(written, true, migrated, checked);
  }

  Guard withMigrated(Collection<Integer> tables, Writes own) {
    return new Guard(written, requested, tables.stream().filter(own::touches).toList(), checked);
  }

  boolean mustRefuse() {
    return !requested && !migrated.isEmpty();
  }

  Guard after(Edit edit) {
    return edit instanceof Edit.AddRule(int _, Rule rule) && rule.kind() == Rule.Kind.CHECK
        ? new Guard(
            written,
            requested,
            migrated,
            Sets.union(checked, Set.of(rule.column())).immutableCopy())
        : this;
  }
}
