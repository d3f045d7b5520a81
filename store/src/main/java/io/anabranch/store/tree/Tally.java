package io.anabranch.store.tree;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import org.jspecify.annotations.Nullable;

/**
 * The number of entries in a space and the sum of their hashes, which no order of writes affects.
 */
public record Tally(long count, long digest) {
  public static final Tally ZERO = new Tally(0, 0);
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  public Tally plus(Tally other) {
    return new Tally(count + other.count, digest + other.digest);
  }

  Tally minus(Tally other) {
    return new Tally(count - other.count, digest - other.digest);
  }

  Tally change(Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    return new Tally(
        count - (before == null ? 0 : 1) + (after == null ? 0 : 1),
        digest - hash(key, before) + hash(key, after));
  }

  private static long hash(Bytes key, @Nullable Bytes value) {
    return value == null ? 0 : hash(Span.of(key), Span.of(value));
  }

  private static long hash(Span key, Span value) {
    return mix(
        hash(key.array(), key.from(), key.length()),
        hash(value.array(), value.from(), value.length()));
  }

  private static long hash(byte[] bytes, int from, int length) {
    return HASH.hashBytesToLong(bytes, from, length);
  }

  /** A plain sum of the two hashes would not notice values that changed places. */
  private static long mix(long keyHash, long valueHash) {
    long mixed = (keyHash ^ Long.rotateLeft(valueHash, 31)) * ODD_MULTIPLIER;
    return mixed ^ (mixed >>> 29);
  }

  /** Returns the key of a space's tally in {@link Space#TALLIES}. */
  public static Bytes key(Space space) {
    return Keys.join(Keys.of(space.family()), Keys.of(space.slot()));
  }

  public static Tally decode(@Nullable Bytes stored) {
    return stored == null ? ZERO : Wire.decode(Tally.class, stored);
  }

  public static Tally read(View view, Space space) {
    return decode(view.get(Space.TALLIES, key(space)));
  }

  /** Writes this as a space's tally. That of an empty space is no record at all. */
  public void write(Writes writes, Space space) {
    writes.set(Space.TALLIES, key(space), equals(ZERO) ? null : Wire.encode(Tally.class, this));
  }

  /** Adds up entries as they go by. */
  public static final class Counter {
    private long count;
    private long digest;

    public void add(Span key, Span value) {
      count++;
      digest += hash(key, value);
    }

    /** Each array must run on for 16 bytes after its part. */
    public void add(
        byte[] key, int keyFrom, int keyLength, byte[] value, int valueFrom, int valueLength) {
      count++;
      digest +=
          mix(Komihash.of(key, keyFrom, keyLength), Komihash.of(value, valueFrom, valueLength));
    }

    public void add(Chunk chunk) {
      byte[] data = chunk.data();
      long sum = 0;
      long lastWord = 0;
      long valueHash = 0;
      for (int entry = 0, start = 0, end; entry < chunk.count(); entry++, start = end) {
        int split = chunk.split(entry);
        end = chunk.start(entry + 1);
        int length = end - split;
        // An index's values are short and nearly all the same, so one hash serves many.
        long word =
            length < Long.BYTES
                ? (chunk.word(split) & ~(-1L >>> (Byte.SIZE * length))) | length | Long.BYTES
                : 0;
        if (word == 0 || word != lastWord) {
          valueHash = Komihash.of(data, split, length);
          lastWord = word;
        }
        sum += mix(Komihash.of(data, start, split - start), valueHash);
      }
      count += chunk.count();
      digest += sum;
    }

    public Tally tally() {
      return new Tally(count, digest);
    }
  }
}
