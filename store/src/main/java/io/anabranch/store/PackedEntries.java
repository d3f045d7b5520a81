package io.anabranch.store;

import io.anabranch.base.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Keys and values side by side in one array, each after its length. They pass through the log and
 * into the store with no object for each.
 */
public record PackedEntries(Bytes packed) {
  public static final PackedEntries NONE = new PackedEntries(Bytes.EMPTY);

  /** Takes one entry, where it lies in the array. */
  public interface Visitor {
    void visit(byte[] array, int keyFrom, int keyLength, int valueFrom, int valueLength);
  }

  /** Packs entries in the order given. */
  public static final class Builder {
    private ByteBuffer out;

    public Builder(int expectedBytes) {
      out = ByteBuffer.allocate(expectedBytes);
    }

    /** Adds an entry whose key comes in two parts. */
    public Builder add(Bytes keyStart, Bytes keyEnd, Bytes value) {
      int keyLength = keyStart.length() + keyEnd.length();
      int bytes = keyStart.length() + bytesOf(keyEnd, value);
      if (out.remaining() < bytes) {
        out = ByteBuffer.allocate(out.position() + bytes + out.capacity() / 2).put(out.flip());
      }
      out.putInt(keyLength).putInt(value.length());
      out.put(keyStart.array()).put(keyEnd.array()).put(value.array());
      return this;
    }

    public PackedEntries build() {
      return new PackedEntries(
          Bytes.wrap(
              out.hasRemaining() ? Arrays.copyOf(out.array(), out.position()) : out.array()));
    }
  }

  /** Returns the room that an entry takes. A builder that is given the exact sum makes no copy. */
  public static int bytesOf(Bytes key, Bytes value) {
    return 2 * Integer.BYTES + key.length() + value.length();
  }

  public void forEach(Visitor visitor) {
    ByteBuffer in = ByteBuffer.wrap(packed.array());
    for (int at = 0; at < packed.length(); ) {
      int keyLength = in.getInt(at);
      int valueLength = in.getInt(at + Integer.BYTES);
      int keyFrom = at + 2 * Integer.BYTES;
      visitor.visit(packed.array(), keyFrom, keyLength, keyFrom + keyLength, valueLength);
      at = keyFrom + keyLength + valueLength;
    }
  }
}
