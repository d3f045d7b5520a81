package io.anabranch.gateway.session;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets one statement go back to what currval and lastval gave at earlier points. A mark is a value
 * of SQL, so it can wait with its row, also on disk. It has the number of the last counter, and
 * then the number and value of each that has moved since the first mark.
 */
public final class DrawMarks {
  public static final Type TYPE = Type.BIGINT.array();

  private final Draws draws;
  private final Map<Object, Long> first;
  private final BiMap<Object, Long> numbers = HashBiMap.create();

  /** The counters in which marks differ. Any other shows its latest value. */
  private final Set<Object> moved = new HashSet<>();

  public DrawMarks(Draws draws) {
    this.draws = draws;
    this.first = new HashMap<>(draws.visible().values());
  }

  public ArrayValue mark() {
    Draws.Drawn now = draws.visible();
    List<@Nullable Object> mark = new ArrayList<>();
    mark.add(now.last() == null ? null : numberOf(now.last()));
    now.values()
        .forEach((counter, value) -> {
          if (!value.equals(first.get(counter))) {
            moved.add(counter);
            mark.add(numberOf(counter));
            mark.add(value);
          }
        });
    return new ArrayValue(mark, 1);
  }

  /** Has currval and lastval go on from a mark, until the next or {@link #showLatest}. */
  public void show(ArrayValue mark) {
    List<@Nullable Object> parts = mark.elements();
    showLatest();
    Map<Object, Long> values = new HashMap<>(draws.visible().values());
    moved.forEach(counter -> values.compute(counter, (_, _) -> first.get(counter)));
    for (int i = 1; i < parts.size(); i += 2) {
      values.put(
          Objects.requireNonNull(numbers.inverse().get(parts.get(i))),
          (Long) Objects.requireNonNull(parts.get(i + 1)));
    }
    draws.show(new Draws.Drawn(values, numbers.inverse().get(parts.getFirst())));
  }

  public void showLatest() {
    draws.show(null);
  }

  private Long numberOf(Object counter) {
    return numbers.computeIfAbsent(counter, _ -> (long) numbers.size());
  }
}
