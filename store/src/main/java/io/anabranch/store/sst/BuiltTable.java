package io.anabranch.store.sst;

import io.anabranch.base.Caching;
import io.anabranch.store.rocks.Space;
import java.nio.file.Path;
import java.util.function.IntConsumer;

/** Reads all of a table that {@link TableWriter} made, and copies no entry. */
public final class BuiltTable {
  /** Sees each entry where it lies, in arrays that can be read by the word past its end. */
  public interface Visitor {
    void visit(
        byte[] key, int keyFrom, int keyLength, byte[] value, int valueFrom, int valueLength);
  }

  private BuiltTable() {}

  /** Checks every block, and tells the listener the size of each. Blocks. */
  public static void read(
      Path table, Caching caching, long slot, Visitor visitor, IntConsumer worked) {
    var entries = new BlockReader();
    TableCheck.forEachBlock(
        table,
        caching,
        (file, block) -> {
          if (!visit(entries.load(file, block), Long.reverseBytes(slot), visitor)) {
            throw file.damaged("has a foreign entry at " + block.offset());
          }
          worked.accept(entries.size());
        });
  }

  private static boolean visit(BlockReader entries, long prefix, Visitor visitor) {
    while (entries.hasNext()) {
      entries.next();
      if (entries.tag() != Format.VALUE || (long) Format.LONG.get(entries.key(), 0) != prefix) {
        return false;
      }
      entries.show(Space.PREFIX_BYTES, Format.TAG_BYTES, visitor);
    }
    return true;
  }
}
