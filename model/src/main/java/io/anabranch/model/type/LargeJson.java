package io.anabranch.model.type;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A large jsonb value as a view of its text, which must be valid. A tree of objects takes some
 * thirty times as much heap, so each element or member is read only when it is asked for.
 */
final class LargeJson {
  /** A part up to this length is read whole, and so does not keep the text alive. */
  static final int SMALL_CHARACTERS = 32 << 10;

  private final String text;

  /** The large arrays and objects that were asked for, by where they start. */
  private final Map<Integer, Json> containers = new ConcurrentHashMap<>();

  private LargeJson(String text) {
    this.text = text;
  }

  static Json of(String validText) {
    return new LargeJson(validText).value(0, validText.length());
  }

  private Json value(int from, int to) {
    int start = from;
    while (text.charAt(start) <= ' ') {
      start++;
    }
    char first = text.charAt(start);
    if (to - start <= SMALL_CHARACTERS || (first != '[' && first != '{')) {
      return JsonText.parseWhole(text.substring(start, to));
    }
    return containers.computeIfAbsent(
        start,
        at ->
            first == '['
                ? new Json.Array(new Elements(marks(at)))
                : new Json.Members(new Members(marks(at))));
  }

  /** Counts a container's text and its marks, which is all that it keeps of its parts. */
  private static long heapOf(int[] marks) {
    return 2L * (marks[marks.length - 1] - marks[0]) + 8L * marks.length;
  }

  /** Finds a container's brackets and its own commas and colons. If it is empty it has one mark. */
  private int[] marks(int start) {
    IntStream.Builder marks = IntStream.builder().add(start);
    boolean empty = true;
    int depth = 1;
    for (int at = start + 1; depth > 0; at++) {
      char c = text.charAt(at);
      if (c == '"') {
        for (at++; text.charAt(at) != '"'; at++) {
          at += text.charAt(at) == '\\' ? 1 : 0;
        }
      } else if (c == '[' || c == '{') {
        depth++;
      } else if (c == ']' || c == '}') {
        depth--;
      }
      if (depth == 0 ? !empty : depth == 1 && (c == ',' || c == ':')) {
        marks.add(at);
      }
      empty &= c <= ' ';
    }
    return marks.build().toArray();
  }

  final class Elements extends AbstractList<Json> implements RandomAccess {
    private final int[] marks;

    private Elements(int[] marks) {
      this.marks = marks;
    }

    long heapBytes() {
      return heapOf(marks);
    }

    @Override
    public Json get(int index) {
      Objects.checkIndex(index, size());
      return value(marks[index] + 1, marks[index + 1]);
    }

    @Override
    public int size() {
      return marks.length - 1;
    }
  }

  /** An object's members, in {@link Json#KEY_ORDER}. Of those with one key, the last counts. */
  final class Members extends AbstractMap<String, Json> {
    private final int[] marks;

    /** The members that count, by their place in the text. */
    private final List<Integer> order;

    private Members(int[] marks) {
      this.marks = marks;
      int[] places = IntStream.range(0, marks.length / 2).toArray();
      List<String> keys = Lists.transform(Ints.asList(places), this::key);
      if (Comparators.isInStrictOrder(keys, Json.KEY_ORDER)) {
        order = Ints.asList(places);
      } else {
        var sorted = new TreeMap<String, Integer>(Json.KEY_ORDER);
        Arrays.stream(places).forEach(place -> sorted.put(key(place), place));
        order = Ints.asList(Ints.toArray(sorted.values()));
      }
    }

    long heapBytes() {
      return heapOf(marks);
    }

    private String key(int place) {
      return ((Json.Text) value(marks[2 * place] + 1, marks[2 * place + 1])).value();
    }

    private Json member(int place) {
      return value(marks[2 * place + 1] + 1, marks[2 * place + 2]);
    }

    @Override
    public @Nullable Json get(@Nullable Object key) {
      int found =
          key instanceof String name
              ? Collections.binarySearch(Lists.transform(order, this::key), name, Json.KEY_ORDER)
              : -1;
      return found < 0 ? null : member(order.get(found));
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
      return get(key) != null;
    }

    @Override
    public Set<Entry<String, Json>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public Iterator<Entry<String, Json>> iterator() {
          return Iterators.transform(
              order.iterator(), place -> Map.entry(key(place), member(place)));
        }

        @Override
        public int size() {
          return order.size();
        }
      };
    }
  }
}
