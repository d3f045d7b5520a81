package io.anabranch.sql.syntax;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a statement says of a sequence, or of an identity column's.
 *
 * @param numbers those that it names. One is empty after NO, and for a bare RESTART
 * @param name an identity column's SEQUENCE NAME
 * @param owner the parts of the name after OWNED BY, of which NONE has none
 */
public record SequenceOptions(
    Map<Option, OptionalLong> numbers,
    @Nullable TypeName type,
    @Nullable RelationName name,
    @Nullable List<String> owner) {
  public static final SequenceOptions NONE = new SequenceOptions(Map.of(), null, null, null);

  /** The options that take a number. */
  public enum Option {
    START,
    INCREMENT,
    MINVALUE,
    MAXVALUE,
    CACHE,
    RESTART
  }

  /** Returns whether the statement names a maximum, or a type, which has one. */
  public boolean givesMaximum() {
    return type != null || numbers.containsKey(Option.MAXVALUE);
  }

  /** Returns an option's number, the usual one if it is named without, or else the present one. */
  public long number(Option option, long usual, long present) {
    return numbers.getOrDefault(option, OptionalLong.of(present)).orElse(usual);
  }

  public long number(Option option, long usual) {
    return number(option, usual, usual);
  }
}
