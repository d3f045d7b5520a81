package io.anabranch.simulation.story.model;

import java.util.Collection;
import java.util.List;

/**
 * What is sure of a merge request without {@code --without-rows} (merging.md).
 *
 * @param written whether any write has run on the branch
 * @param requested whether it has had a request, which exempts some later rows
 * @param migrated the tables that had own writes at its latest DDL, and have had ever since
 */
record Guard(boolean written, boolean requested, List<Integer> migrated) {
  static final Guard NEW = new Guard(false, false, List.of());

  Guard afterWrite() {
    return new Guard(true, requested, migrated);
  }

  Guard afterRequest() {
    return new Guard(written, true, migrated);
  }

  Guard withMigrated(Collection<Integer> tables, Writes own) {
    return new Guard(written, requested, tables.stream().filter(own::touches).toList());
  }

  boolean mustRefuse() {
    return !requested && !migrated.isEmpty();
  }
}
