package io.anabranch.base;

import com.google.common.primitives.Primitives;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the codec of a Java type. */
final class Codecs {
  private static final Map<Class<?>, Codec> SCALARS =
      Map.ofEntries(
          Map.entry(Boolean.class, Scalar.BOOLEAN),
          scalar(Byte.class, (out, value) -> out.fixed(value, 1), in -> (byte) in.fixed(1)),
          scalar(
              Short.class,
              (out, value) -> out.signed(value),
              in -> (short) in.signed(Short.MIN_VALUE, Short.MAX_VALUE)),
          scalar(
              Character.class,
              (out, value) -> out.signed(value),
              in -> (char) in.signed(0, Character.MAX_VALUE)),
          Map.entry(Integer.class, Scalar.INT),
          Map.entry(Long.class, Scalar.LONG),
          scalar(
              Float.class,
              (out, value) -> out.fixed(Float.floatToIntBits(value), 4),
              in -> Float.intBitsToFloat((int) in.fixed(4))),
          scalar(
              Double.class,
              (out, value) -> out.fixed(Double.doubleToLongBits(value), 8),
              in -> Double.longBitsToDouble(in.fixed(8))),
          scalar(
              String.class,
              (out, value) -> out.run(value.getBytes(StandardCharsets.UTF_8)),
              WireInput::text),
          Map.entry(Bytes.class, Scalar.BYTES),
          scalar(
              UUID.class,
              (out, value) -> {
                out.fixed(value.getMostSignificantBits(), 8);
                out.fixed(value.getLeastSignificantBits(), 8);
              },
              in -> new UUID(in.fixed(8), in.fixed(8))),
          scalar(
              Duration.class,
              (out, value) -> {
                out.signed(value.getSeconds());
                out.signed(value.toNanosPart());
              },
              in -> Duration.ofSeconds(in.signed(), in.signed(0, 999_999_999))),
          scalar(
              Instant.class,
              (out, value) -> {
                out.signed(value.getEpochSecond());
                out.signed(value.getNano());
              },
              in ->
                  Instant.ofEpochSecond(
                      in.signed(Instant.MIN.getEpochSecond(), Instant.MAX.getEpochSecond()),
                      in.signed(0, 999_999_999))));

  private static final ClassValue<Codec> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          return create(type);
        }
      };

  private static final Set<Class<?>> PREPARED = ConcurrentHashMap.newKeySet();

  private Codecs() {}

  static Codec of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  static Codec of(AnnotatedType type) {
    Codec codec =
        switch (type.getType()) {
          case Class<?> plain -> of(plain);
          case ParameterizedType generic ->
              CollectionCodecs.of(
                  (Class<?>) generic.getRawType(),
                  Stream.of(((AnnotatedParameterizedType) type).getAnnotatedActualTypeArguments())
                      .map(Codecs::of)
                      .toList());
          default -> throw unsupported(type);
        };
    return isNullable(type) ? new OrNull(codec) : codec;
  }

  /**
   * Writes by any codec. A node that has just woken mispredicts each call of an interface, so the
   * usual kinds are told apart here (journal/cheaper-steps.md).
   */
  @SuppressWarnings("IfChainToSwitch") // A switch on types is one more call.
  static void write(Codec codec, WireOutput out, @Nullable Object value) {
    if (codec instanceof Scalar scalar) {
      scalar.write(out, value);
    } else if (codec instanceof RecordCodec record) {
      record.write(out, value);
    } else if (codec instanceof OrNull orNull) {
      orNull.write(out, value);
    } else if (codec instanceof CollectionCodecs.OfList list) {
      list.write(out, value);
    } else {
      codec.write(out, value);
    }
  }

  /** Reads by any codec, as {@link #write} writes. */
  @SuppressWarnings("IfChainToSwitch")
  static @Nullable Object read(Codec codec, WireInput in) {
    if (codec instanceof Scalar scalar) {
      return scalar.read(in);
    } else if (codec instanceof RecordCodec record) {
      return record.read(in);
    } else if (codec instanceof OrNull orNull) {
      return orNull.read(in);
    } else if (codec instanceof CollectionCodecs.OfList list) {
      return list.read(in);
    }
    return codec.read(in);
  }

  static void prepare(Type type) {
    if (type instanceof ParameterizedType generic) {
      Stream.of(generic.getActualTypeArguments()).forEach(Codecs::prepare);
    } else if (type instanceof Class<?> plain && PREPARED.add(plain)) {
      if (of(plain) instanceof RecordCodec record) {
        record.resolve();
        Stream.of(plain.getRecordComponents()).forEach(field -> prepare(field.getGenericType()));
      } else if (plain.isSealed() && !plain.isEnum()) {
        Stream.of(plain.getPermittedSubclasses()).forEach(Codecs::prepare);
      }
    }
  }

  static boolean isNullable(AnnotatedType type) {
    return type.isAnnotationPresent(Nullable.class);
  }

  static IllegalArgumentException unsupported(Object type) {
    return new IllegalArgumentException("Wire cannot encode " + type);
  }

  static <T> Codec from(BiConsumer<WireOutput, T> writer, Function<WireInput, ?> reader) {
    return new Codec() {
      @Override
      @SuppressWarnings("unchecked") // The writer checks, and far sooner than Class.cast would.
      public void write(WireOutput out, @Nullable Object value) {
        writer.accept(out, (T) Objects.requireNonNull(value));
      }

      @Override
      public Object read(WireInput in) {
        return reader.apply(in);
      }
    };
  }

  private static <T> Map.Entry<Class<?>, Codec> scalar(
      Class<T> type, BiConsumer<WireOutput, T> writer, Function<WireInput, T> reader) {
    return Map.entry(type, from(writer, reader));
  }

  private static Codec create(Class<?> type) {
    if (type.isRecord()) {
      return new RecordCodec(type);
    }
    if (type.isEnum()) {
      return TaggedCodecs.ofEnum(type);
    }
    Codec scalar = SCALARS.get(Primitives.wrap(type));
    if (scalar != null) {
      return scalar;
    }
    if (type.isSealed()) {
      return TaggedCodecs.ofSealed(type);
    }
    throw unsupported(type);
  }

  private record OrNull(Codec present) implements Codec {
    @Override
    public void write(WireOutput out, @Nullable Object value) {
      out.unsigned(value == null ? 0 : 1);
      if (value != null) {
        Codecs.write(present, out, value);
      }
    }

    @Override
    public @Nullable Object read(WireInput in) {
      return in.flag() ? Codecs.read(present, in) : null;
    }
  }
}
