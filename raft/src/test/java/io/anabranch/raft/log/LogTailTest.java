package io.anabranch.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LogTailTest {
  private final LogTail tail = new LogTail();
  private final TreeMap<Long, Entry> model = new TreeMap<>();

  @Test
  void holdsWhatASortedMapWould() {
    var random = new SplittableRandom(1);
    long next = Integer.MAX_VALUE - 1000L;
    for (int step = 0; step < 20_000; step++) {
      long near = next - random.nextInt(-3, 1 << random.nextInt(9));
      switch (random.nextInt(100)) {
        case 0 -> {
          tail.dropAfter(near);
          model.tailMap(near, false).clear();
          next = model.isEmpty() ? near + 1 : model.lastKey() + 1;
        }
        case 1 -> {
          long kept = random.nextInt(3000);
          tail.dropThrough(near, kept);
          while (bytes() > kept && model.firstKey() <= near) {
            model.pollFirstEntry();
          }
        }
        default -> {
          var entry = new Entry(step, Entry.Kind.COMMAND, Bytes.wrap(new byte[random.nextInt(40)]));
          tail.add(next, entry);
          model.put(next++, entry);
        }
      }
      long through = near + random.nextInt(40);
      assertThat(tail.read(near, through, 500)).isEqualTo(expected(near, through, 500));
      assertThat(tail.bytes()).isEqualTo(bytes());
    }
  }

  private List<Entry> expected(long from, long through, long enoughBytes) {
    List<Entry> entries = new ArrayList<>();
    long taken = 0;
    for (long at = from; at <= through && model.containsKey(at) && taken < enoughBytes; at++) {
      entries.add(model.get(at));
      taken += entries.getLast().bytes();
    }
    return entries;
  }

  private long bytes() {
    return model.values().stream().mapToLong(Entry::bytes).sum();
  }
}
