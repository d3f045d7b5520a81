package io.anabranch.protocol.client;

import com.google.common.collect.Range;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import io.anabranch.protocol.sql.StatementRequests.Execute;
import io.anabranch.protocol.sql.StatementRequests.Rewind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Numbers a transaction's steps, keeps what each has done, and undoes those after a savepoint. */
final class Steps {
  private final ClusterClient cluster;
  private final Parts parts;
  private final WriteNotes notes;
  private final PendingKeys keys;

  /** The tables that it has written, each with a range that holds the steps that did. */
  private final Map<TableId, Range<Integer>> written = new HashMap<>();

  private int last;

  Steps(ClusterClient cluster, Parts parts, WriteNotes notes, PendingKeys keys) {
    this.cluster = cluster;
    this.parts = parts;
    this.notes = notes;
    this.keys = keys;
  }

  int next() {
    return ++last;
  }

  /** Returns the newest step's number, which serves as a savepoint. */
  int last() {
    return last;
  }

  /** Notes that a step may write a table. */
  void writes(int number, TableId table) {
    written.merge(table, Range.singleton(number), Range::span);
  }

  @Nullable Range<Integer> writing(TableId table) {
    return written.get(table);
  }

  Set<TableId> writtenTables() {
    return Collections.unmodifiableSet(written.keySet());
  }

  /** Keeps what a locking statement has done on one shard. */
  void keep(Plan plan, int shard, Execute request, Answer answer, Page page) {
    if (plan.operation() instanceof Operation.Advisory && page.count() == 0) {
      // It has left nothing to keep, so a copy that was saved before it is still whole.
      return;
    }
    Parts.Part part = parts.join(shard);
    part.keepThrough = request.step().number();
    keys.note(shard, answer.keys());
    if (answer.keys() != null) {
      keys.wroteIn(request.statement().arguments().environment());
      for (TableId table : answer.keys().written()) {
        writes(part.keepThrough, table);
        notes.cascaded(part.keepThrough, table);
      }
    }
    if (page.count() > 0) {
      notes.matched(part.keepThrough, plan.operation());
    }
    if (page.count() > 0 || locksEachRow(plan, request.statement().arguments())) {
      part.firstEffect = Math.min(part.firstEffect, part.keepThrough);
    }
  }

  /** Returns whether it is an upsert, which locks even the rows that its condition passes by. */
  private static boolean locksEachRow(Plan plan, Arguments arguments) {
    return plan.operation() instanceof Operation.Insert insert
        && insert.onConflict() != null
        && !insert.onConflict().assignments().isEmpty()
        && !arguments.rows().isEmpty();
  }

  void rollbackTo(int mark) {
    written.values().removeIf(range -> range.lowerEndpoint() > mark);
    written.replaceAll((_, range) -> range.intersection(Range.atMost(mark)));
    notes.rollbackTo(mark);
    keys.rolledBack();
    int number = next();
    var calls = new ArrayList<CompletableFuture<Done>>();
    parts
        .byShard()
        .forEach((shard, part) -> {
          if (part.lastSent > mark) {
            part.keepThrough = Math.min(part.keepThrough, mark);
            part.firstEffect = part.hasEffects() ? part.firstEffect : Integer.MAX_VALUE;
            calls.add(cluster.router().call(shard, new Rewind(parts.step(shard, number))));
          }
        });
    cluster.awaitAtMost(Transaction.UNDO_WAIT, calls);
  }
}
