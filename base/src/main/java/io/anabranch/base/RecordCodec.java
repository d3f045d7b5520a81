package io.anabranch.base;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a record as a count of fields and then the fields, leaving off trailing nulls. In place of
 * a long {@link Appended} one it writes a count of zero and a hash.
 */
final class RecordCodec implements Codec {
  private record Field(String name, Codec codec, boolean nullable) {}

  /** A record's bytes, how many levels of nesting they hold, and the records they refer to. */
  private record Encoding(Bytes bytes, int levels, @Nullable Appendix referred) {}

  private final Class<?> type;
  private final boolean appended;
  private final @Nullable Map<Object, Encoding> encodings;
  private final @Nullable SharedValues shared;
  private final @Nullable LastDecoded lastDecoded;
  private final RecordAccess access;
  // Resolved on first use, because a record may contain itself.
  private volatile Field @Nullable [] fields;

  RecordCodec(Class<?> type) {
    this.type = type;
    appended = type.isAnnotationPresent(Appended.class);
    // Weak keys are compared by identity.
    encodings =
        (appended || type.isAnnotationPresent(EncodedOnce.class))
            ? new MapMaker().weakKeys().makeMap()
            : null;
    shared = (appended || type.isAnnotationPresent(Shared.class)) ? new SharedValues() : null;
    lastDecoded = type.isAnnotationPresent(DecodedOnce.class) ? new LastDecoded() : null;
    access = RecordAccessors.of(type);
  }

  @Override
  public void write(WireOutput out, @Nullable Object value) {
    Object record = Objects.requireNonNull(value);
    if (encodings == null || !out.appends()) {
      writeFields(out, record);
      return;
    }
    Encoding known = encodings.get(record);
    if (known == null) {
      known = encode(record);
      encodings.put(record, known);
    }
    out.descend(known.levels());
    out.raw(known.bytes().array());
    if (known.referred() != null) {
      out.appendix().addAll(known.referred());
    }
  }

  private Encoding encode(Object record) {
    var alone = new WireOutput();
    writeFields(alone, record);
    byte[] bytes = alone.toArray();
    if (appended && bytes.length >= Appendix.LEAST_BYTES) {
      HashCode hash = SharedValues.HASH.hashBytes(bytes);
      alone.appendix().add(hash, Bytes.wrap(bytes));
      var reference = new WireOutput();
      reference.unsigned(0);
      reference.raw(hash.asBytes());
      bytes = reference.toArray();
    }
    return new Encoding(Bytes.wrap(bytes), alone.deepest(), alone.referred());
  }

  private void writeFields(WireOutput out, Object record) {
    Field[] all = fields();
    @Nullable Object[] values = access.fields(record);
    int count = all.length;
    while (count > 0 && all[count - 1].nullable && values[count - 1] == null) {
      count--;
    }
    out.enter();
    out.unsigned(count);
    for (int i = 0; i < count; i++) {
      Object field = values[i];
      if (field == null && !all[i].nullable) {
        throw new NullPointerException(type.getName() + "." + all[i].name + " is not @Nullable");
      }
      Codecs.write(all[i].codec, out, field);
    }
    out.leave();
  }

  @Override
  public Object read(WireInput in) {
    return lastDecoded == null ? decode(in) : lastDecoded.read(in, this::decode);
  }

  private Object decode(WireInput in) {
    Field[] all = fields();
    int start = in.position();
    int count = in.count();
    if (appended && count == 0) {
      return readAppended(in);
    }
    if (count > all.length) {
      throw new WireException(type.getName() + " has fields that this version does not know");
    }
    Object record = readFields(in, count);
    return shared == null ? record : shared.oneFor(record, in, start);
  }

  private Object readAppended(WireInput in) {
    HashCode hash = in.reference();
    WireInput record = in.appended(hash);
    Object living = Objects.requireNonNull(shared).find(hash);
    return living == null ? decode(record) : living;
  }

  /** Reads as many of a longer record's first fields as this type has. */
  Object readStart(WireInput in) {
    return readFields(in, in.count());
  }

  private Object readFields(WireInput in, int count) {
    Field[] all = fields();
    in.enter();
    var values = new Object[all.length];
    for (int i = 0; i < all.length; i++) {
      if (i < count) {
        values[i] = Codecs.read(all[i].codec, in);
      } else if (!all[i].nullable) {
        throw new WireException(type.getName() + " lacks its " + all[i].name);
      }
    }
    in.leave();
    try {
      return access.make(values);
    } catch (RuntimeException failure) {
      throw new WireException(type.getName() + " refused its fields", failure);
    }
  }

  void resolve() {
    var _ = fields();
  }

  private Field[] fields() {
    Field[] resolved = fields;
    return resolved == null ? resolveFields() : resolved;
  }

  private synchronized Field[] resolveFields() {
    if (fields == null) {
      fields = Stream.of(type.getRecordComponents()).map(RecordCodec::field).toArray(Field[]::new);
    }
    return fields;
  }

  private static Field field(RecordComponent component) {
    var declared = component.getAnnotatedType();
    Codec codec = Codecs.of(declared);
    return new Field(
        component.getName(),
        component.isAnnotationPresent(Shared.class) ? SharedValues.around(codec) : codec,
        Codecs.isNullable(declared));
  }
}
