package io.anabranch.base;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Codecs for enums and sealed interfaces, which tag each choice with a hash of its name. */
final class TaggedCodecs {
  private static final int TAG_BYTES = 3;

  private TaggedCodecs() {}

  static Codec ofEnum(Class<?> type) {
    var tags =
        new Tags<Object>(
            type,
            List.of((Object[]) type.getEnumConstants()),
            constant -> ((Enum<?>) constant).name());
    return Codecs.from(Object.class, tags::write, tags::read);
  }

  static Codec ofSealed(Class<?> type) {
    var tags =
        new Tags<Class<?>>(
            type,
            leaves(type).distinct().toList(),
            leaf -> leaf.getName().substring(leaf.getPackageName().length()));
    return Codecs.from(
        Object.class,
        (out, value) -> {
          Class<?> leaf =
              value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
          tags.write(out, leaf);
          Codecs.of(leaf).write(out, value);
        },
        in -> Objects.requireNonNull(Codecs.of(tags.read(in)).read(in)));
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

    Tags(Class<?> type, List<T> all, Function<T, String> name) {
      this.type = type;
      for (T choice : all) {
        int tag =
            Hashing.murmur3_32_fixed()
                    .hashString(name.apply(choice), StandardCharsets.UTF_8)
                    .asInt()
                >>> (32 - 8 * TAG_BYTES);
        T rival = choices.put(tag, choice);
        if (rival != null) {
          throw new IllegalArgumentException(
              choice + " and " + rival + " share a tag: rename the newer");
        }
        tags.put(choice, tag);
      }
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
