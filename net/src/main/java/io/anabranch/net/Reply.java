package io.anabranch.net;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SqlSubject;
import io.anabranch.base.Wire;
import io.anabranch.base.WireTag;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An encoded answer, or the encoded reason why there is none.
 *
 * @param mark how far the group had come, for a caller that has a {@link Witness}
 */
public record Reply(boolean failed, Bytes body, @Nullable Mark mark) {
  private static final Logger LOG = LoggerFactory.getLogger(Reply.class);

  private sealed interface Failure {}

  @WireTag(0xfa8402)
  private record Sql(
      SqlState state,
      String message,
      @Nullable String detail,
      @Nullable String hint,
      @Nullable SqlSubject subject)
      implements Failure {}

  @WireTag(0x949197)
  private record NotDelivered(String reason) implements Failure {}

  @WireTag(0x9e4a9f)
  private record OutcomeUnknown(String reason) implements Failure {}

  @WireTag(0x5d9d46)
  private record NotLeader(@Nullable NodeId hint) implements Failure {}

  @WireTag(0x5d19e1)
  private record Refused(String reason) implements Failure {}

  @WireTag(0x7c31b5)
  private record HistoryLost(String reason) implements Failure {}

  // The first failure often comes in a change of leader, when every write waits for it.
  static {
    Wire.prepare(Failure.class);
  }

  public static Reply of(Throwable thrown) {
    Failure failure =
        switch (Futures.cause(thrown)) {
          case SqlException e ->
              new Sql(
                  e.state(),
                  e.getMessage(),
                  e.detail(),
                  e.hint(),
                  SqlSubject.ifAllowed(e.subject()));
          // That the handler's own call did nothing says nothing about what the handler did.
          case CallException e when e.endedCall() -> new OutcomeUnknown(e.getMessage());
          case CallException.NotDelivered e -> new NotDelivered(e.getMessage());
          case CallException.OutcomeUnknown e -> new OutcomeUnknown(e.getMessage());
          case CallException.NotLeader e -> new NotLeader(e.hint());
          case CallException.Refused e -> new Refused(e.getMessage());
          case CallException.HistoryLost e -> new HistoryLost(e.getMessage());
          case Throwable e -> {
            LOG.error("A handler failed", e);
            yield new OutcomeUnknown(e.toString());
          }
        };
    return new Reply(true, Wire.encode(Failure.class, failure), null);
  }

  Reply at(Mark latest) {
    return new Reply(failed, body, latest);
  }

  RuntimeException failure() {
    return switch (Wire.decode(Failure.class, body)) {
      case Sql e -> new SqlException(e.state, e.message, e.detail, e.hint, e.subject);
      case NotDelivered e -> new CallException.NotDelivered(e.reason);
      case OutcomeUnknown e -> new CallException.OutcomeUnknown(e.reason);
      case NotLeader e -> new CallException.NotLeader(e.hint);
      case Refused e -> new CallException.Refused(e.reason);
      case HistoryLost e -> new CallException.HistoryLost(e.reason);
    };
  }
}
