package io.anabranch.model.expr;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A keyed permutation of the strings that have one shape: a Feistel network whose halves are the
 * even and the odd places, with SipHash as its round function. Each place has its own alphabet.
 */
final class Permutation {
  private static final int ROUNDS = 10;

  /** A draw leaves this much of its 63 bits unused, so that no symbol is noticeably favoured. */
  private static final long SPARE = 1L << 20;

  /** The first character of each alphabet, and the one after its last. Any other one stays. */
  private static final int[][] ALPHABETS = {
    {'0', '9' + 1},
    {'a', 'z' + 1},
    {'A', 'Z' + 1},
    // These are fixed here, since the JDK's idea of a letter changes.
    {0xC0, 0x370},
    {0x370, 0x400},
    {0x400, 0x530},
    {0x530, 0x2000},
    {0x3040, 0x4E00},
    {0x4E00, 0xA000},
    {0xA000, 0xD800},
    {0xF900, 0xFFFE},
    {0x10000, 0x10FFFE}
  };

  private final HashFunction function;

  Permutation(byte[] key) {
    var words = ByteBuffer.wrap(key);
    function = Hashing.sipHash24(words.getLong(), words.getLong());
  }

  /** Keeps the length and the punctuation. Digits stay digits, and letters keep their case. */
  String ofText(String text) {
    int[] characters = text.codePoints().toArray();
    int[] places = new int[characters.length];
    int[] symbols = new int[characters.length];
    int[] sizes = new int[characters.length];
    int count = 0;
    Hasher shape = function.newHasher();
    for (int i = 0; i < characters.length; i++) {
      for (int[] alphabet : ALPHABETS) {
        if (alphabet[0] <= characters[i] && characters[i] < alphabet[1]) {
          places[count] = i;
          symbols[count] = characters[i] - alphabet[0];
          sizes[count++] = alphabet[1] - alphabet[0];
          characters[i] = alphabet[0];
          break;
        }
      }
      shape.putInt(characters[i]);
    }
    permute(symbols, sizes, count, shape.hash().asLong());
    for (int i = 0; i < count; i++) {
      characters[places[i]] += symbols[i];
    }
    return new String(characters, 0, characters.length);
  }

  byte[] ofBytes(byte[] bytes) {
    int[] symbols = IntStream.range(0, bytes.length).map(i -> bytes[i] & 0xFF).toArray();
    int[] sizes = new int[bytes.length];
    Arrays.fill(sizes, 1 << Byte.SIZE);
    permute(symbols, sizes, bytes.length, bytes.length);
    byte[] result = new byte[bytes.length];
    for (int i = 0; i < result.length; i++) {
      result[i] = (byte) symbols[i];
    }
    return result;
  }

  private void permute(int[] symbols, int[] sizes, int count, long shape) {
    for (int round = 0; round < ROUNDS; round++) {
      Hasher other = function.newHasher().putLong(shape).putInt(round);
      for (int i = 1 - round % 2; i < count; i += 2) {
        other.putInt(symbols[i]);
      }
      long seed = other.hash().asLong();
      long drawn = seed >>> 1;
      long range = Long.MAX_VALUE;
      for (int i = round % 2; i < count; i += 2) {
        if (range < SPARE * sizes[i]) {
          drawn = function.newHasher().putLong(seed).putInt(i).hash().asLong() >>> 1;
          range = Long.MAX_VALUE;
        }
        symbols[i] = (int) ((symbols[i] + drawn % sizes[i]) % sizes[i]);
        drawn /= sizes[i];
        range /= sizes[i];
      }
    }
  }
}
