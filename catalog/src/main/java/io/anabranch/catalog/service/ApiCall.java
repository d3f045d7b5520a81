package io.anabranch.catalog.service;

import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.net.Request;

/**
 * One HTTP request, as a replica forwards it to the leader. The path is not yet percent-decoded.
 */
public record ApiCall(String method, String path, String token, String requestId, String body)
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
