package io.anabranch.base;

import java.lang.reflect.AnnotatedElement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Codecs for enums and sealed interfaces, which write each choice as its {@link WireTag}. */
final class TaggedCodecs {
  private static final int TAG_BYTES = 3;
  private static final int MAX_TAG = (1 << (8 * TAG_BYTES)) - 1;

  private TaggedCodecs() {}

  static Codec ofEnum(Class<?> type) {
    var tags =
        new Tags<Object>(
            type,
            List.of((Object[]) type.getEnumConstants()),
            constant -> fieldOf((Enum<?>) constant));
    return Codecs.<Object>from(tags::write, tags::read);
  }

  static Codec ofSealed(Class<?> type) {
    var tags = new Tags<Class<?>>(type, leaves(type).distinct().toList(), leaf -> leaf);
    return Codecs.<Object>from(
        (out, value) -> {
          Class<?> leaf =
              value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
          tags.write(out, leaf);
          Codecs.write(Codecs.of(leaf), out, value);
        },
        in -> Objects.requireNonNull(Codecs.read(Codecs.of(tags.read(in)), in)));
  }

  private static AnnotatedElement fieldOf(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Stream<Class<?>> leaves(Class<?> type) {
    return type.isSealed() && !type.isEnum()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(TaggedCodecs::leaves)
        : Stream.of(type);
  }

  private static final class Tags<T> {
    private final Class<?> type;
    private final Map<T, Integer> tags = new HashMap<>();
    private final Map<Integer, T> choices = new HashMap<>();

    Tags(Class<?> type, List<T> all, Function<T, AnnotatedElement> declaration) {
      this.type = type;
      for (T choice : all) {
        WireTag tag = declaration.apply(choice).getAnnotation(WireTag.class);
        if (tag == null) {
          throw unfit(
              choice + " has no tag",
              "if it ever had one, restore that; if it is new, add " + suggestion(choice));
        }
        if (tag.value() < 0 || tag.value() > MAX_TAG) {
          throw unfit(choice + " has a tag outside 0 to 0xffffff", "use " + suggestion(choice));
        }
        T rival = choices.put(tag.value(), choice);
        if (rival != null) {
          throw unfit(
              rival + " and " + choice + " share a tag",
              "give the newer one " + suggestion(choice));
        }
        tags.put(choice, tag.value());
      }
    }

    private IllegalArgumentException unfit(String problem, String remedy) {
      return new IllegalArgumentException(
          "Wire cannot encode %s, because %s: %s".formatted(type.getName(), problem, remedy));
    }

    // A hash keeps apart the choices that two developers add at the same time.
    private String suggestion(T choice) {
      return "@WireTag(0x%06x)".formatted((choice + " of " + type.getName()).hashCode() & MAX_TAG);
    }

    void write(WireOutput out, T choice) {
      out.fixed(Objects.requireNonNull(tags.get(choice)), TAG_BYTES);
    }

    T read(WireInput in) {
      T choice = choices.get((int) in.fixed(TAG_BYTES));
      if (choice == null) {
        throw new WireException("a kind of " + type.getName() + " that this version does not know");
      }
      return choice;
    }
  }
}
