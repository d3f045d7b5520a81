package io.anabranch.catalog.service;

import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.net.Request;

/**
 * One HTTP request, as a replica forwards it to the leader. The path is not yet percent-decoded.
 *
 * @param attempt which copy of the request this is, from 1; 0 if its client does not count them
 */
public record ApiCall(
    String method, String path, String token, String requestId, int attempt, String body)
    implements Request<ApiCall.Answer> {
  /** An HTTP status and a JSON body. */
  public record Answer(int status, String body) {
    public static Answer of(Problem problem) {
      return new Answer(problem.kind().status(), Json.write(problem));
    }

    @Override
    public String toString() {
      return "Answer[" + status + "]";
    }
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
