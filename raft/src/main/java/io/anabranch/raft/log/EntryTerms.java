package io.anabranch.raft.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The term of every entry of a run of log, and of the entry just before it, the base. */
public final class EntryTerms {
  private final NavigableMap<Long, Long> byFirstIndex = new TreeMap<>();
  private Position last;

  EntryTerms(Position base) {
    byFirstIndex.put(base.index(), base.term());
    last = base;
  }

  public long baseIndex() {
    return byFirstIndex.firstKey();
  }

  public Position last() {
    return last;
  }

  public long lastIndex() {
    return last.index();
  }

  /** Returns the position of an index between the base and the last. */
  public Position at(long index) {
    return new Position(run(index).getValue(), index);
  }

  public boolean contains(Position position) {
    return position.index() >= baseIndex()
        && position.index() <= lastIndex()
        && at(position.index()).equals(position);
  }

  /** Returns the first index that has the same term as the given one. */
  public long termStart(long index) {
    return run(index).getKey();
  }

  private Map.Entry<Long, Long> run(long index) {
    return Objects.requireNonNull(byFirstIndex.floorEntry(index), "the index was trimmed");
  }

  void append(long term) {
    if (term != last.term()) {
      byFirstIndex.put(last.index() + 1, term);
    }
    last = new Position(term, last.index() + 1);
  }

  /** Appends a run whose base is this one's last entry. */
  void append(EntryTerms next) {
    byFirstIndex.putAll(next.byFirstIndex.tailMap(last.index(), false));
    last = next.last;
  }

  void truncateAfter(long index) {
    last = at(index);
    byFirstIndex.tailMap(index, false).clear();
  }

  void trimThrough(long index) {
    byFirstIndex.put(index, at(index).term());
    byFirstIndex.headMap(index).clear();
  }
}
