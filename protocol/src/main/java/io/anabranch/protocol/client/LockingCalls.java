package io.anabranch.protocol.client;

import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.Sheddable;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import io.anabranch.protocol.sql.StatementRequests.Execute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The calls to the shards of one statement that locks. If one fails, the statement is undone. */
final class LockingCalls {
  private final ShardSession session;
  private final Parts parts;
  private final Steps steps;
  private final Plan plan;
  private final int number;
  private final SortedMap<Integer, Execute> requests;
  private final Map<Integer, CompletableFuture<Answer>> calls = new HashMap<>();

  LockingCalls(
      ShardSession session,
      Parts parts,
      Steps steps,
      Plan plan,
      int number,
      SortedMap<Integer, Execute> requests) {
    this.session = session;
    this.parts = parts;
    this.steps = steps;
    this.plan = plan;
    this.number = number;
    this.requests = requests;
  }

  /** Without this, each shard is asked only once the one before it has answered. */
  void sendAll() {
    requests.forEach((shard, request) -> calls.put(shard, send(shard, request)));
  }

  Result await() {
    var pages = new ArrayList<Page>(requests.size());
    ResultRoom.Share room = session.cluster().resultRoom().forWrite();
    try {
      long rows = 0;
      for (var entry : requests.entrySet()) {
        session.cancellation().check();
        var sent = calls.computeIfAbsent(entry.getKey(), shard -> send(shard, entry.getValue()));
        Page page = awaitPage(entry.getKey(), entry.getValue(), sent, room);
        pages.add(page);
        rows += page.count();
        if (plan.operation() instanceof Operation.Select select
            && select.order().isEmpty()
            && entry.getValue().statement().arguments().satisfiedBy(rows)) {
          break;
        }
      }
    } catch (RuntimeException e) {
      room.close();
      if (Sheddable.isSaturated(e)) {
        leaveRefusers();
      }
      steps.rollbackTo(number - 1);
      throw e;
    }
    return Result.of(plan, pages, room);
  }

  /** A shard that refused has nothing of the transaction, and no time to hear that it is undone. */
  private void leaveRefusers() {
    session.cluster().awaitAtMost(Transaction.UNDO_WAIT, List.copyOf(calls.values()));
    calls.forEach((shard, call) -> {
      if (call.state() == Future.State.FAILED && Sheddable.isSaturated(call.exceptionNow())) {
        parts.leave(shard);
      }
    });
  }

  private Page awaitPage(
      int shard, Execute request, CompletableFuture<Answer> sent, ResultRoom.Share room) {
    Answer answer = awaitAnswer(sent);
    Execute repeated = request.with(Stake.HERE);
    while (answer.reply() instanceof Reply.Running || answer.reply() instanceof Reply.Withheld) {
      session.cancellation().check();
      if (answer.reply() instanceof Reply.Withheld(int bytes)) {
        room.take(bytes);
        repeated = request.withPageBytes(bytes);
      }
      answer = awaitAnswer(send(shard, repeated));
    }
    session.cluster().saw(shard, answer.seen());
    Page page = session.database().pageOf(shard, answer.reply());
    Parts.Part part = parts.join(shard);
    part.token = answer.token();
    part.answeredAtNanos = session.cluster().scheduler().nanos();
    part.lockWaitNanos = answer.lockWaitNanos();
    part.large |= answer.large();
    part.ahead = answer.ahead();
    if (part.ahead) {
      session.earlierWriters().add(parts.id(), shard);
    }
    steps.keep(plan, shard, request, answer, page);
    return page;
  }

  private Answer awaitAnswer(CompletableFuture<Answer> call) {
    try {
      return session.cancellation().await(call);
    } finally {
      // Nobody wants a statement that was given up to reach its shard later.
      call.cancel(false);
    }
  }

  private CompletableFuture<Answer> send(int shard, Execute request) {
    parts.join(shard).lastSent = request.step().number();
    return session
        .cluster()
        .throttle(shard)
        .send(request.statement(), request.stake(), (stake, _) -> request.with(stake), () -> false);
  }
}
