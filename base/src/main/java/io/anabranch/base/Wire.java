package io.anabranch.base;

import java.util.List;
import java.util.Objects;

/**
 * The one binary encoding of records, for the network and for disk.
 *
 * <p>It takes primitives and their boxes, String, {@link Bytes}, UUID, Duration, Instant, enums,
 * records, sealed interfaces, List, Set, Map and their Sequenced, Sorted and Navigable kinds.
 * Anything marked {@code @Nullable} may be null. Equal values give equal bytes, so a plain Set or
 * Map does not keep its order. Decoded collections are unmodifiable.
 *
 * <p>Enum constants and the subtypes of a sealed interface each carry a {@link WireTag}, so they
 * may be added, reordered, renamed and moved. A record may gain nullable fields at its end. Older
 * code reads such a record while the new fields are null, and otherwise refuses it rather than drop
 * data.
 */
public final class Wire {
  private Wire() {}

  public static <T> Bytes encode(Class<T> type, T value) {
    return Bytes.wrap(whole(type, value).toArray());
  }

  /** Returns the same bytes as {@link #encode} in pieces, which spares a large value a copy. */
  public static <T> List<Bytes> encodeInPieces(Class<T> type, T value) {
    return whole(type, value).toPieces();
  }

  /** Returns the bytes that releases before 0.4.0 wrote, which repeat {@link Appended} records. */
  public static <T> List<Bytes> encodeWithoutAppendix(Class<T> type, T value) {
    WireOutput out = WireOutput.withoutAppendix();
    Codecs.of(type).write(out, value);
    return out.toPieces();
  }

  /** Returns the length of a value's bytes without its long {@link Appended} records. */
  public static <T> int bodyLength(Class<T> type, T value) {
    return body(type, value).length();
  }

  /** Returns the length of a value's long {@link Appended} records, each counted once. */
  public static <T> int appendixLength(Class<T> type, T value) {
    Appendix appendix = body(type, value).referred();
    return appendix == null ? 0 : appendix.recordBytes();
  }

  private static <T> WireOutput body(Class<T> type, T value) {
    var out = new WireOutput();
    Codecs.write(Codecs.of(type), out, value);
    return out;
  }

  private static <T> WireOutput whole(Class<T> type, T value) {
    WireOutput out = body(type, value);
    Appendix appendix = out.referred();
    if (appendix != null) {
      appendix.writeTo(out);
    }
    return out;
  }

  /**
   * Builds a type's codecs now, so that its first use is prompt and an unfit type is found early.
   */
  public static void prepare(Class<?> type) {
    Codecs.prepare(type);
  }

  /** Decodes all of the bytes, or throws {@link WireException}. */
  public static <T> T decode(Class<T> type, Bytes bytes) {
    return decode(type, bytes.array(), 0, bytes.length());
  }

  /**
   * Returns an equal value whose {@link Shared} parts are those that others in the process have.
   */
  public static <T> T shared(Class<T> type, T value) {
    return decode(type, encode(type, value));
  }

  /** Decodes the first fields of a record from its first bytes, as a record that has only those. */
  public static <T extends Record> T decodeStart(Class<T> type, Bytes start) {
    var in = new WireInput(start.array(), 0, start.length());
    return type.cast(((RecordCodec) Codecs.of(type)).readStart(in));
  }

  /** Decodes all of a slice, or throws {@link WireException}. */
  public static <T> T decode(Class<T> type, byte[] array, int offset, int length) {
    var in = new WireInput(array, offset, length);
    Object value = Codecs.read(Codecs.of(type), in);
    in.requireEnd();
    return type.cast(Objects.requireNonNull(value));
  }
}
