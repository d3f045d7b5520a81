package io.anabranch.gateway.frontend;

import com.google.common.collect.Maps;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one Bind. They are kept as they were sent, because the plan for a newer schema
 * may want other types, and are always read in the time zone that was in force at Bind.
 */
final class SentParameters {
  private record Decoded(List<Type> types, List<Object> values) {}

  private final List<byte @Nullable []> encoded;
  private final Formats formats;
  private final List<ParameterType> sentTypes;
  private final Zone zone;
  private final Environment environment;
  private @Nullable Map<Integer, SentArray> arrays;
  private @Nullable Decoded decoded;

  SentParameters(
      List<byte @Nullable []> encoded,
      Formats formats,
      List<ParameterType> sentTypes,
      Session session) {
    this.encoded = encoded;
    this.formats = formats;
    this.sentTypes = sentTypes;
    this.zone = session.settings().zone();
    this.environment = session.work().environment();
  }

  /** Reads the parameters as the types that the plan wants. */
  List<Object> values(Planned plan) {
    List<Type> types = plan.parameterTypes();
    if (decoded == null || !decoded.types().equals(types)) {
      Object[] values = new Object[types.size()];
      for (int i = 0; i < values.length; i++) {
        if (!plan.arrayParameters().contains(i)) {
          values[i] = decode(encoded.get(i), formats.isBinary(i), i, types.get(i));
        } else if (encoded.get(i) != null) {
          SentArray array = Objects.requireNonNull(arrays(plan).get(i));
          List<@Nullable Object> elements = new ArrayList<>();
          for (byte[] element : array.elements()) {
            elements.add(decode(element, array.binary(), i, types.get(i)));
          }
          values[i] = elements;
        }
      }
      decoded = new Decoded(types, Arrays.asList(values));
    }
    return decoded.values();
  }

  /** Checks the parameters of a statement that has no plan against their declared types. */
  void requireWellFormed() {
    for (int i = 0; i < encoded.size(); i++) {
      var _ = decode(encoded.get(i), formats.isBinary(i), i, sentTypes.get(i).element());
    }
  }

  /** Returns the length of each array parameter that is not NULL. */
  Map<Integer, Integer> arrayLengths(Planned plan) {
    return Maps.transformValues(arrays(plan), array -> array.elements().size());
  }

  long bytes() {
    long bytes = 0;
    for (byte[] parameter : encoded) {
      bytes += Integer.BYTES + (parameter == null ? 0 : parameter.length);
    }
    return bytes;
  }

  /** Frees the decoded values, which no budget counts, of a portal that may wait for long. */
  void forgetValues() {
    decoded = null;
    arrays = null;
  }

  private Map<Integer, SentArray> arrays(Planned plan) {
    if (arrays == null) {
      Map<Integer, SentArray> split = new HashMap<>();
      for (int i : plan.arrayParameters()) {
        byte[] raw = encoded.get(i);
        if (raw != null) {
          split.put(i, SentArray.split(raw, formats.isBinary(i), sentTypes.get(i)));
        }
      }
      arrays = split;
    }
    return arrays;
  }

  private @Nullable Object decode(
      byte @Nullable [] raw, boolean binary, int parameter, Type wanted) {
    if (raw == null) {
      return null;
    }
    // The binary form of an enum is its text.
    if (!binary || sentTypes.get(parameter).element().isEnum()) {
      return TextFormat.parse(wanted, Texts.fromUtf8(raw, 0, raw.length), zone);
    }
    Type sent = sentTypes.get(parameter).element();
    Object value = BinaryFormat.parse(sent, raw);
    return sent.equals(wanted)
        ? value
        : Evaluator.constant(
            Typing.cast(Exprs.constant(sent, value), wanted), List.of(), environment);
  }
}
