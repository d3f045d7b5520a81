package io.anabranch.gateway.frontend;

import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and once it has started, the rows that are still to be sent. */
final class Portal implements AutoCloseable {
  /**
   * A statement that has run as far as its first row. Its rows have the given columns, or there are
   * none.
   */
  record Started(Outcome outcome, @Nullable List<ResultColumn> columns) {}

  final PreparedStatement statement;
  final Formats resultFormats;
  @Nullable Started started;
  boolean finished;
  private final List<byte @Nullable []> parameters;
  private final Formats parameterFormats;

  Portal(
      PreparedStatement statement,
      List<byte @Nullable []> parameters,
      Formats parameterFormats,
      Formats resultFormats) {
    this.statement = statement;
    this.parameters = parameters;
    this.parameterFormats = parameterFormats;
    this.resultFormats = resultFormats;
  }

  /**
   * Reads the parameters as the types that the present plan wants. They are kept undecoded because
   * a new plan may want others.
   */
  List<Object> parameters(List<Type> types, Session session) {
    ZoneId zone = session.settings().zone();
    Object[] values = new Object[types.size()];
    for (int i = 0; i < values.length; i++) {
      byte[] raw = parameters.get(i);
      if (raw == null) {
        continue;
      }
      Type wanted = types.get(i);

      if (!parameterFormats.isBinary(i)) {
        values[i] = TextFormat.parse(wanted, Texts.fromUtf8(raw, 0, raw.length), zone);
      } else {
        Type sent = statement.parameterTypes.get(i);
        Object value = BinaryFormat.parse(sent, raw);
        values[i] =
            sent.equals(wanted)
                ? value
                : Evaluator.constant(
                    Typing.cast(Exprs.constant(sent, value), wanted),
                    List.of(),
                    session.work().environment());
      }
    }
    return Arrays.asList(values);
  }

  long parameterBytes() {
    long bytes = 0;
    for (byte[] parameter : parameters) {
      bytes += Integer.BYTES + (parameter == null ? 0 : parameter.length);
    }
    return bytes;
  }

  @Override
  public void close() {
    finished = true;
    if (started != null) {
      started.outcome().rows().close();
    }
  }
}
