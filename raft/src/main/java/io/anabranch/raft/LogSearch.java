package io.anabranch.raft;

import io.anabranch.base.Bytes;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Reads a log to its present end for {@link RaftGroup#lacks}. It belongs to the strand. */
final class LogSearch {
  private final RaftLog log;
  private final Executor strand;
  private final Predicate<Bytes> sought;
  private final CompletableFuture<Boolean> lacks;
  private final long last;
  private long next;
  private boolean followsFragment;

  LogSearch(
      RaftLog log,
      Executor strand,
      long from,
      Predicate<Bytes> sought,
      CompletableFuture<Boolean> lacks) {
    this.log = log;
    this.strand = strand;
    this.sought = sought;
    this.lacks = lacks;
    next = from;
    last = log.last().index();
  }

  void run() {
    if (next > last) {
      lacks.complete(true);
    } else if (next <= log.oldestIndex() || last > log.last().index()) {
      lacks.complete(false);
    } else {
      List<Entry> cached = log.cached(next, last);
      if (cached.isEmpty()) {
        log.read(next, this::take);
      } else {
        take(cached);
      }
    }
  }

  private void take(List<Entry> entries) {
    boolean found = false;
    for (Entry entry : entries) {
      found |= entry.kind() == Entry.Kind.COMMAND && !followsFragment && sought.test(entry.data());
      followsFragment = entry.kind() == Entry.Kind.FRAGMENT;
    }
    next += entries.size();
    if (found || entries.isEmpty()) {
      lacks.complete(false);
    } else {
      strand.execute(this::run);
    }
  }
}
