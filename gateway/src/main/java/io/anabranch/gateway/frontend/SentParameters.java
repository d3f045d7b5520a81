package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.plan.ParameterUses.Use;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.wire.OutdatedStatement;
import io.anabranch.model.change.TimeConversions;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.type.ArrayText;
import io.anabranch.model.type.ArrayValue;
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
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one Bind. They are kept as they were sent, because the plan for a newer schema
 * may want other types, and are always read in the time zone that was in force at Bind.
 */
final class SentParameters {
  private record Decoded(List<Type> types, List<Object> values) {}

  private final List<byte @Nullable []> encoded;
  private final Formats formats;
  private final List<Type> sentTypes;
  private final boolean described;
  private final Zone zone;
  private final Environment environment;

  private @Nullable Decoded decoded;

  SentParameters(
      List<byte @Nullable []> encoded,
      Formats formats,
      PreparedStatement statement,
      Session session) {
    this.encoded = encoded;
    this.formats = formats;
    this.sentTypes = statement.parameterTypes;
    this.described = statement.areParametersDescribed();
    this.zone = session.settings().zone();
    this.environment = session.work().environment();
  }

  /** Returns whether the client may have gone by a type that it did not name itself. */
  boolean anyTyped() {
    return !encoded.isEmpty() && (described || formats.codes().contains(true));
  }

  /**
   * Returns the types to declare, if the plan would read a value as another than the client meant.
   * One that would lose its meaning in a column of text is left out, so that it is refused.
   */
  Optional<List<@Nullable Type>> typesToKeep(Planned plan, List<@Nullable Type> declared) {
    List<@Nullable Type> types = null;
    for (int i = 0; i < encoded.size(); i++) {
      Type sent = sentTypes.get(i);
      Type wanted = plan.parameterTypes().get(i);
      if (!sent.equals(wanted)
          && isMeantAsSent(encoded.get(i), formats.isBinary(i), i)
          && !losesMeaning(sent, wanted, plan.parameterUses().get(i))) {
        types = types == null ? new ArrayList<>(declared) : types;
        types.set(i, sent);
      }
    }
    return Optional.ofNullable(types);
  }

  /** Fails if a time would be read in another zone than that of the rows which it meets. */
  void requireSameZone(Planned plan, ConversionZones zones, Session session) {
    for (int i = 0; i < encoded.size(); i++) {
      if (encoded.get(i) != null
          && TimeConversions.needsZone(sentTypes.get(i), plan.parameterTypes().get(i))
          && !zones.areAll(zone, plan, session)) {
        throw outdated(i, ConversionZones.PROBLEM);
      }
    }
  }

  /** Reads the parameters as the types that the plan wants. */
  List<Object> values(Planned plan) {
    List<Type> types = plan.parameterTypes();
    if (decoded == null || !decoded.types().equals(types)) {
      Object[] values = new Object[types.size()];
      for (int i = 0; i < values.length; i++) {
        Use use = plan.parameterUses().get(i);
        values[i] = decode(encoded.get(i), formats.isBinary(i), i, types.get(i), use);
      }
      decoded = new Decoded(types, Arrays.asList(values));
    }
    return decoded.values();
  }

  /** Checks the parameters of a statement that has no plan against their declared types. */
  void requireWellFormed() {
    for (int i = 0; i < encoded.size(); i++) {
      var _ = decode(encoded.get(i), formats.isBinary(i), i, sentTypes.get(i), Use.PASSED_ON);
    }
  }

  /** Returns the length of each array parameter that is not NULL. */
  Map<Integer, Integer> arrayLengths(Planned plan) {
    Map<Integer, Integer> lengths = new HashMap<>();
    for (int i : plan.arrayParameters()) {
      Object value = values(plan).get(i);
      if ((value instanceof String text ? ArrayText.parse(text) : value)
          instanceof ArrayValue array) {
        if (array.size() > Limits.ARRAY_ELEMENTS) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "an array in = ANY has more than " + Limits.ARRAY_ELEMENTS + " elements");
        }
        lengths.put(i, array.size());
      }
    }
    return lengths;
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
  }

  /**
   * A text has the type that the client was told, unless it is no value of that type, as a large
   * number for a column that has been widened since. An enum has no meaning beside its text.
   */
  private boolean isMeantAsSent(byte @Nullable [] raw, boolean binary, int parameter) {
    if (sentTypes.get(parameter).scalar().isEnum() || !(binary || described)) {
      return false;
    }
    try {
      var _ = asSent(raw, binary, parameter);
      return true;
    } catch (SqlException _) {
      return binary;
    }
  }

  private @Nullable Object asSent(byte @Nullable [] raw, boolean binary, int parameter) {
    Type sent = sentTypes.get(parameter);
    return raw == null
        ? null
        : binary && !sent.isEnum() ? BinaryFormat.parse(sent, raw) : parse(sent, raw);
  }

  private Object parse(Type type, byte[] text) {
    return TextFormat.parse(type, Texts.fromUtf8(text, 0, text.length), zone);
  }

  private @Nullable Object decode(
      byte @Nullable [] raw, boolean binary, int parameter, Type wanted, Use use) {
    if (raw == null) {
      return null;
    }
    if (!binary && !described) {
      return parse(wanted, raw);
    }
    Type sent = sentTypes.get(parameter);
    if (sent.equals(wanted)) {
      return asSent(raw, binary, parameter);
    }
    boolean converts = !sent.scalar().isText() && isMeantAsSent(raw, binary, parameter);
    if ((converts || sent.scalar().isEnum()) && losesMeaning(sent, wanted, use)) {
      throw outdated(parameter, "as a text it would give another answer");
    }
    // The binary form of a text or an enum is its text.
    if (!converts) {
      return binary && sent.isArray()
          ? TextFormat.parse(wanted, textOfArray(sent, raw), zone)
          : parse(wanted, raw);
    }
    Object converted;
    try {
      converted =
          ExactConversion.of(sent, wanted).apply(asSent(raw, binary, parameter), environment);
    } catch (SqlException _) {
      throw outdated(parameter, "its value is no " + wanted.sqlName());
    }
    // The client may mean the text 02134 or the number 2134, whose rows now hold another text.
    if (!binary && wanted.scalar().isText() && !parse(wanted, raw).equals(converted)) {
      throw outdated(parameter, "it is another text if it is read as that");
    }
    return converted;
  }

  private String textOfArray(Type sent, byte[] binary) {
    Type texts = sent.scalar().isEnum() ? Type.TEXT.array() : sent;
    return TextFormat.format(texts, BinaryFormat.parse(texts, binary), zone);
  }

  /** Texts have another order, and equal values such as 1.5 and 1.50 have unequal texts. */
  private static boolean losesMeaning(Type sent, Type wanted, Use use) {
    if (sent.isArray() && wanted.isArray()) {
      return losesMeaning(sent.scalar(), wanted.scalar(), use);
    }
    if (sent.isText() || !wanted.isText()) {
      return false;
    }
    return switch (use) {
      case PASSED_ON -> false;
      case TESTED_FOR_EQUALITY ->
          switch (sent.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, UUID, BYTEA, DATE, TIMESTAMP, ENUM -> false;
            default -> true;
          };
      case OTHER -> true;
    };
  }

  private SqlException outdated(int parameter, String problem) {
    return OutdatedStatement.error(
        "Parameter $%d was described as %s, and %s."
            .formatted(parameter + 1, sentTypes.get(parameter).sqlName(), problem));
  }
}
