package io.anabranch.catalog.service;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.base.Bytes;
import io.anabranch.net.Request;
import java.nio.charset.StandardCharsets;

/**
 * One HTTP request, as a replica forwards it to the leader. The path is not yet percent-decoded.
 *
 * @param attempt which copy of the request this is, from 1; 0 if its client does not count them
 * @param hasRoom whether its sender takes an answer of any size
 */
public record ApiCall(
    String method,
    String path,
    String token,
    String requestId,
    int attempt,
    String body,
    boolean hasRoom)
    implements Request<ApiCall.Answer> {
  /** The largest answer that needs no room to be set aside. */
  static final int SMALL_BYTES = 256 << 10;

  /**
   * An HTTP status and a JSON body.
   *
   * @param wantedBytes if not 0, the room with which the call is to be sent again
   */
  public record Answer(int status, Bytes json, long wantedBytes) {
    public Answer(int status, String body) {
      this(status, Bytes.utf8(body), 0);
    }

    public static Answer of(Problem problem) {
      return new Answer(problem.kind().status(), Json.write(problem));
    }

    public static Answer wanting(long bytes) {
      var problem = new Problem(Problem.Kind.UNAVAILABLE, "others are reading large answers");
      return new Answer(problem.kind().status(), of(problem).json(), bytes);
    }

    public String body() {
      return new String(json.array(), StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
      return "Answer[" + status + "]";
    }
  }

  /** Makes a call that has room for any answer. */
  public ApiCall(
      String method, String path, String token, String requestId, int attempt, String body) {
    this(method, path, token, requestId, attempt, body, true);
  }

  boolean isTo(Endpoint<?, ?> endpoint, String name) {
    return method.equals(endpoint.method().name())
        && path.equals(Endpoint.PREFIX + endpoint.path().replace("{name}", name));
  }

  public ApiCall withRoom(boolean room) {
    return new ApiCall(method, path, token, requestId, attempt, body, room);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
