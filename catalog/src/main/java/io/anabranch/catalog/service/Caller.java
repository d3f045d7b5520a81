package io.anabranch.catalog.service;

import com.google.common.hash.Hashing;
import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Receipt;
import io.anabranch.catalog.state.User;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** The authenticated user behind a request, and what tells that request from any other. */
record Caller(
    User user, Token token, String requestId, int attempt, long bodyHash, boolean hasRoom) {
  String name() {
    return user.name();
  }

  /** Names what this request starts, apart from any other user's requests. */
  String taskId() {
    return user.name() + "." + requestId;
  }

  Caller withBody(Object request) {
    long hash = Hashing.sha256().hashUnencodedChars(Json.write(request)).asLong();
    return new Caller(user, token, requestId, attempt, hash, hasRoom);
  }

  /**
   * Keeps the earlier copies of this request from running later, whatever becomes of this one. Its
   * client has given them up, and they may still wait in a replica that is paused.
   */
  void barEarlierAttempts(CatalogTerm term) {
    if (attempt > 1) {
      term.update(draft -> {
        if (attempt > latestAttempt(draft.state())) {
          draft.add(new Edit.PutAttempt(taskId(), attempt));
        }
      });
    }
  }

  private int latestAttempt(CatalogState state) {
    return state.attempts().getOrDefault(taskId(), 0);
  }

  /**
   * Runs a command, unless this request has run before. Every route that changes the catalog does
   * so through here.
   *
   * @param command returns the {@linkplain Receipt#subject subject} of the request
   * @return the subject that the command gave, now or the first time
   */
  long once(CatalogTerm term, ToLongFunction<Draft> command) {
    return term.decide(draft ->
        earlier(draft.state()).orElseGet(() -> acknowledge(draft, command.applyAsLong(draft))));
  }

  /** Returns the subject of this request, if it has had its effect. */
  OptionalLong earlier(CatalogState state) {
    if (attempt > 0 && attempt < latestAttempt(state)) {
      throw Guards.refused("a later attempt of this request has been answered");
    }
    Receipt receipt = state.receipts().get(taskId());
    if (receipt == null) {
      // A task may outlast its receipt.
      return state.knowsTask(taskId()) ? OptionalLong.of(0) : OptionalLong.empty();
    }
    if (receipt.bodyHash() != bodyHash) {
      throw new ApiException(
          Problem.Kind.BAD_REQUEST,
          "this " + Endpoint.REQUEST_ID + " was used with another body; send a new key");
    }
    return OptionalLong.of(receipt.subject());
  }

  /** Writes the request's receipt, and returns its subject. */
  long acknowledge(Draft draft, long subject) {
    draft.add(new Edit.PutReceipt(new Receipt(taskId(), bodyHash, subject)));
    return subject;
  }
}
