package io.anabranch.gateway.frontend;

import com.google.common.collect.Maps;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private @Nullable Map<Integer, SentArray> arrays;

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
  List<Object> parameters(Planned plan, Session session) {
    Object[] values = new Object[plan.parameterTypes().size()];
    for (int i = 0; i < values.length; i++) {
      if (!plan.arrayParameters().contains(i)) {
        values[i] = decode(parameters.get(i), parameterFormats.isBinary(i), i, plan, session);
      } else if (parameters.get(i) != null) {
        SentArray array = Objects.requireNonNull(arrays(plan).get(i));
        List<@Nullable Object> elements = new ArrayList<>();
        for (byte[] element : array.elements()) {
          elements.add(decode(element, array.binary(), i, plan, session));
        }
        values[i] = elements;
      }
    }
    return Arrays.asList(values);
  }

  /** Returns the length of each array parameter that is not NULL. */
  Map<Integer, Integer> arrayLengths(Planned plan) {
    return Maps.transformValues(arrays(plan), array -> array.elements().size());
  }

  private Map<Integer, SentArray> arrays(Planned plan) {
    if (arrays == null) {
      Map<Integer, SentArray> split = new HashMap<>();
      for (int i : plan.arrayParameters()) {
        byte[] raw = parameters.get(i);
        if (raw != null) {
          split.put(
              i,
              SentArray.split(raw, parameterFormats.isBinary(i), statement.parameterTypes.get(i)));
        }
      }
      arrays = split;
    }
    return arrays;
  }

  private @Nullable Object decode(
      byte @Nullable [] raw, boolean binary, int parameter, Planned plan, Session session) {
    if (raw == null) {
      return null;
    }
    Type wanted = plan.parameterTypes().get(parameter);
    if (!binary) {
      return TextFormat.parse(
          wanted, Texts.fromUtf8(raw, 0, raw.length), session.settings().zone());
    }
    Type sent = statement.parameterTypes.get(parameter).element();
    Object value = BinaryFormat.parse(sent, raw);
    return sent.equals(wanted)
        ? value
        : Evaluator.constant(
            Typing.cast(Exprs.constant(sent, value), wanted),
            List.of(),
            session.work().environment());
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
