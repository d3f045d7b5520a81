package io.anabranch.base;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Codecs for lists, sets and maps: a count, and then the items. */
final class CollectionCodecs {
  /** Keeps nested counts, each plausible alone, from allocating more than the input can fill. */
  private static final int LARGEST_FIRST_ALLOCATION = 1024;

  /** The codec of a list, most of which are empty. */
  record OfList(Codec item) implements Codec {
    @Override
    public void write(WireOutput out, @Nullable Object value) {
      writeInOrder(out, (List<?>) Objects.requireNonNull(value), item);
    }

    @Override
    public Object read(WireInput in) {
      List<Object> items = CollectionCodecs.read(in, item);
      return items.isEmpty() ? Collections.emptyList() : Collections.unmodifiableList(items);
    }
  }

  private CollectionCodecs() {}

  static Codec of(Class<?> type, List<Codec> arguments) {
    Codec first = arguments.getFirst();
    if (type == List.class) {
      return new OfList(first);
    }
    if (type == Set.class || type == SequencedSet.class) {
      return Codecs.<Collection<?>>from(
          (out, items) -> write(out, items, first, type == SequencedSet.class),
          in -> Collections.unmodifiableSequencedSet(new LinkedHashSet<>(read(in, first))));
    }
    if (type == SortedSet.class || type == NavigableSet.class) {
      return Codecs.<Collection<?>>from(
          (out, items) -> writeInOrder(out, items, first),
          in -> Collections.unmodifiableNavigableSet(new TreeSet<>(read(in, first))));
    }
    Codec entry = entryCodec(first, arguments.getLast());
    if (type == Map.class || type == SequencedMap.class) {
      return Codecs.<Map<?, ?>>from(
          (out, map) -> write(out, map.entrySet(), entry, type == SequencedMap.class),
          in -> Collections.unmodifiableSequencedMap(fill(new LinkedHashMap<>(), in, entry)));
    }
    if (type == SortedMap.class || type == NavigableMap.class) {
      return Codecs.<Map<?, ?>>from(
          (out, map) -> writeInOrder(out, map.entrySet(), entry),
          in -> Collections.unmodifiableNavigableMap(fill(new TreeMap<>(), in, entry)));
    }
    throw Codecs.unsupported(type);
  }

  private static Codec entryCodec(Codec key, Codec value) {
    return Codecs.<Map.Entry<?, ?>>from(
        (out, entry) -> {
          key.write(out, entry.getKey());
          value.write(out, entry.getValue());
        },
        in -> new java.util.AbstractMap.SimpleImmutableEntry<>(key.read(in), value.read(in)));
  }

  private static void write(WireOutput out, Collection<?> items, Codec codec, boolean ordered) {
    if (ordered || items.size() < 2) {
      writeInOrder(out, items, codec);
      return;
    }
    out.unsigned(items.size());
    items.stream()
        .map(item -> {
          var one = out.nested();
          codec.write(one, item);
          return one.toArray();
        })
        .sorted(Arrays::compareUnsigned)
        .forEachOrdered(out::raw);
  }

  private static void writeInOrder(WireOutput out, Collection<?> items, Codec codec) {
    int count = items.size();
    out.unsigned(count);
    if (count > 0) {
      for (Object item : items) {
        Codecs.write(codec, out, item);
      }
    }
  }

  private static List<Object> read(WireInput in, Codec codec) {
    int count = in.count();
    var items = new ArrayList<Object>(Math.min(count, LARGEST_FIRST_ALLOCATION));
    for (int i = 0; i < count; i++) {
      items.add(Codecs.read(codec, in));
    }
    return items;
  }

  private static <M extends Map<Object, Object>> M fill(M map, WireInput in, Codec entryCodec) {
    for (Object item : read(in, entryCodec)) {
      var entry = (Map.Entry<?, ?>) item;
      map.put(entry.getKey(), entry.getValue());
    }
    return map;
  }
}
