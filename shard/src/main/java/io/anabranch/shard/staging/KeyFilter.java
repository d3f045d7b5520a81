package io.anabranch.shard.staging;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.shard.query.MemoryAccount;
import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter of the keys that a transaction has staged, which spares each new row of a load a
 * search of the scratch. It grows by whole tables while the node has heap to spare. After that it
 * errs more often, but never by denying a key that was added.
 */
public final class KeyFilter implements AutoCloseable {
  private static final int FIRST_WORDS = 1 << 12;

  /** A table is cleared on the shard's loop, which 32 MB holds for a few milliseconds. */
  private static final int MOST_WORDS = 1 << 22;

  private static final int MOST_TABLES = 16;
  private static final int GROWTH = 16;

  /** A full table then errs once in about 400 times. */
  private static final int KEYS_PER_WORD = 3;

  /** A smaller table takes one key a word, which costs little and makes it hardly ever err. */
  private static final int DENSE_WORDS = 1 << 18;

  private final MemoryAccount memory = new MemoryAccount();
  private final List<long[]> tables = new ArrayList<>(List.of(new long[FIRST_WORDS]));
  private int room = roomIn(FIRST_WORDS);

  public void add(Section section, Bytes key) {
    long hash = hash(section, key);
    long[] table = tables.getLast();
    long before = table[word(hash, table)];
    long after = before | bits(hash);
    table[word(hash, table)] = after;
    // Most keys come twice, as a lock and as a write.
    if (after != before && --room == 0) {
      grow();
    }
  }

  public boolean mayHold(Section section, Bytes key) {
    long hash = hash(section, key);
    long bits = bits(hash);
    for (long[] table : tables) {
      if ((table[word(hash, table)] & bits) == bits) {
        return true;
      }
    }
    return false;
  }

  /** Gives its memory back. */
  @Override
  public void close() {
    memory.close();
  }

  private void grow() {
    int last = tables.getLast().length;
    int words = tables.size() < MOST_TABLES ? Math.min(MOST_WORDS, last * GROWTH) : 0;
    while (words >= last && !memory.addIfSpare((long) words * Long.BYTES)) {
      words /= 2;
    }
    if (words >= last) {
      tables.add(new long[words]);
    }
    room = roomIn(tables.getLast().length);
  }

  private static int roomIn(int words) {
    return words < DENSE_WORDS ? words : words * KEYS_PER_WORD;
  }

  private static long hash(Section section, Bytes key) {
    return Hashing.farmHashFingerprint64().hashBytes(key.array()).asLong() + section.object();
  }

  private static int word(long hash, long[] table) {
    return (int) (hash >>> Integer.SIZE) & (table.length - 1);
  }

  /** A key's five bits lie in one word, so that it costs one cache miss for each table. */
  private static long bits(long hash) {
    long bits = 0;
    for (int shift = 0; shift < 30; shift += 6) {
      bits |= 1L << (hash >>> shift);
    }
    return bits;
  }
}
