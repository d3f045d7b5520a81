package io.anabranch.base;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.MapMaker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a record as a count of fields and then the fields, leaving off trailing nulls. */
final class RecordCodec implements Codec {
  private record Field(String name, MethodHandle getter, Codec codec, boolean nullable) {
    @Nullable Object of(Object record) {
      try {
        return (Object) getter.invokeExact(record);
      } catch (Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        throw new IllegalStateException(failure);
      }
    }
  }

  /** A record's bytes, and how many levels of nesting they hold. */
  private record Encoding(Bytes bytes, int levels) {}

  private final Class<?> type;
  private final @Nullable Map<Object, Encoding> encodings;
  private final MethodHandle constructor;
  // Resolved on first use, because a record may contain itself.
  private final Supplier<Field[]> fields = Suppliers.memoize(this::resolveFields);

  RecordCodec(Class<?> type) {
    this.type = type;
    // Weak keys are compared by identity.
    encodings =
        type.isAnnotationPresent(EncodedOnce.class) ? new MapMaker().weakKeys().makeMap() : null;
    Class<?>[] parameters =
        Stream.of(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      constructor =
          lookup(type)
              .findConstructor(type, MethodType.methodType(void.class, parameters))
              .asSpreader(Object[].class, parameters.length)
              .asType(MethodType.methodType(Object.class, Object[].class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Override
  public void write(WireOutput out, @Nullable Object value) {
    Object record = Objects.requireNonNull(value);
    if (encodings == null) {
      writeFields(out, record);
      return;
    }
    Encoding known = encodings.get(record);
    if (known == null) {
      var alone = new WireOutput();
      writeFields(alone, record);
      known = new Encoding(Bytes.wrap(alone.toArray()), alone.deepest());
      encodings.put(record, known);
    }
    out.descend(known.levels());
    out.raw(known.bytes().array());
  }

  private void writeFields(WireOutput out, Object record) {
    Field[] all = fields.get();
    int count = all.length;
    while (count > 0 && all[count - 1].nullable && all[count - 1].of(record) == null) {
      count--;
    }
    out.enter();
    out.unsigned(count);
    for (int i = 0; i < count; i++) {
      Object field = all[i].of(record);
      if (field == null && !all[i].nullable) {
        throw new NullPointerException(type.getName() + "." + all[i].name + " is not @Nullable");
      }
      all[i].codec.write(out, field);
    }
    out.leave();
  }

  @Override
  public Object read(WireInput in) {
    Field[] all = fields.get();
    int count = in.count();
    if (count > all.length) {
      throw new WireException(type.getName() + " has fields that this version does not know");
    }
    in.enter();
    var values = new Object[all.length];
    for (int i = 0; i < all.length; i++) {
      if (i < count) {
        values[i] = all[i].codec.read(in);
      } else if (!all[i].nullable) {
        throw new WireException(type.getName() + " lacks its " + all[i].name);
      }
    }
    in.leave();
    try {
      return (Object) constructor.invokeExact(values);
    } catch (Throwable failure) {
      Throwables.throwIfInstanceOf(failure, Error.class);
      throw new WireException(type.getName() + " refused its fields", failure);
    }
  }

  void resolve() {
    var _ = fields.get();
  }

  private Field[] resolveFields() {
    return Stream.of(type.getRecordComponents()).map(this::field).toArray(Field[]::new);
  }

  private Field field(RecordComponent component) {
    try {
      MethodHandle getter =
          lookup(type)
              .findGetter(type, component.getName(), component.getType())
              .asType(MethodType.genericMethodType(1));
      var declared = component.getAnnotatedType();
      return new Field(
          component.getName(), getter, Codecs.of(declared), Codecs.isNullable(declared));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static MethodHandles.Lookup lookup(Class<?> type) throws IllegalAccessException {
    return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
  }
}
