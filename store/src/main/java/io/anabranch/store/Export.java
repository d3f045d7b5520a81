package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.tree.Shape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides what of a store may leave its cluster: the files of its complete trees, and the records
 * that describe them.
 *
 * <p>The family of records also holds password verifiers and uncommitted writes, and its files keep
 * a value long after it is deleted. So none of those files is exported. The export is a new
 * database, and a record gets into it only by being listed here.
 */
final class Export {
  private static final List<Space> RECORDS = List.of(Space.TREES, Space.TALLIES);

  private Export() {}

  /**
   * Replaces a checkpoint with its export. Returns those of the meta keys that the checkpoint had,
   * which the export does not hold. Blocks.
   */
  static Map<Bytes, Bytes> replace(Path checkpoint, Tuning tuning, List<Bytes> metaKeys) {
    Path whole = checkpoint.resolveSibling(checkpoint.getFileName() + ".whole");
    Failures.run(() -> Files.move(checkpoint, whole));
    try (Rocks source = new Rocks(whole, tuning, Rocks.Use.COPY);
        View view = source.view()) {
      try (Rocks export = new Rocks(checkpoint, tuning, Rocks.Use.COPY)) {
        Shape.read(view).treeSpaces().stream()
            .map(Space::family)
            .distinct()
            .sorted()
            .forEach(family -> export.families().copyFrom(source, family, whole.resolve("links")));
        copyRecords(view, export);
      }
      Stream.of("LOCK", "LOG").map(checkpoint::resolve).forEach(Folders::delete);
      return meta(view, metaKeys);
    } catch (RuntimeException e) {
      Folders.delete(checkpoint);
      throw e;
    } finally {
      Folders.delete(whole);
    }
  }

  private static void copyRecords(View view, Rocks export) {
    Writes writes = new Writes(export);
    for (Space space : RECORDS) {
      try (Scan scan = view.scan(space)) {
        while (scan.next()) {
          writes.set(space, scan.key().copy(), scan.value().copy());
        }
      }
    }
    writes.commit();
    export.families().flush();
  }

  private static Map<Bytes, Bytes> meta(View view, List<Bytes> keys) {
    Map<Bytes, Bytes> meta = new HashMap<>();
    for (Bytes key : keys) {
      Bytes value = view.get(Space.META, key);
      if (value != null) {
        meta.put(key, value);
      }
    }
    return meta;
  }
}
