package io.anabranch.store;

import com.google.common.base.Preconditions;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Families;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.sst.NewDatabase;
import io.anabranch.store.tree.Shape;
import io.anabranch.store.tree.Spaces;
import io.anabranch.store.tree.Tally;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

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
   *
   * @param firstBytes the smallest families are in no part, up to about this much in all
   */
  static Store.Exported replace(
      Path checkpoint, Tuning tuning, List<Bytes> metaKeys, long firstBytes) {
    Path whole = checkpoint.resolveSibling(checkpoint.getFileName() + ".whole");
    Failures.run(() -> Files.move(checkpoint, whole));
    try (Rocks source = new Rocks(whole, tuning, Rocks.Use.COPY);
        View view = source.view()) {
      Shape shape = Shape.read(view);
      var export = new NewDatabase(Folders.create(checkpoint));
      Map<Long, Set<String>> files = new TreeMap<>();
      shape.treeSpaces().forEach(space -> files.put(space.family(), Set.of()));
      files.replaceAll((family, _) -> {
        Preconditions.checkState(family >= Space.SHARED_FAMILY, "family %s holds no trees", family);
        return link(export, family, whole, source.families().fileNames(family));
      });
      Path records = whole.resolve("records");
      link(export, Space.RECORDS_FAMILY, records, copyRecords(view, records, tuning));
      Failures.run(export::finish);
      List<ExportPart> parts = parts(shape, view, source, files, firstBytes);
      return new Store.Exported(meta(view, metaKeys), parts);
    } catch (RuntimeException e) {
      Folders.delete(checkpoint);
      throw e;
    } finally {
      Folders.delete(whole);
    }
  }

  private static Set<String> link(NewDatabase to, long family, Path from, Set<String> files) {
    String name = new String(Families.name(family), StandardCharsets.UTF_8);
    return Failures.call(() -> to.link(name, from, files));
  }

  private static List<ExportPart> parts(
      Shape shape, View view, Rocks source, Map<Long, Set<String>> files, long firstBytes) {
    SetMultimap<Long, TreeId> trees = MultimapBuilder.treeKeys().linkedHashSetValues().build();
    Map<Long, Long> bytes = new TreeMap<>();
    Set<Long> neededAtOnce = new HashSet<>();
    for (TreeId tree : Sets.filter(shape.forest().trees().keySet(), shape::isComplete)) {
      Spaces spaces = shape.complete(tree);
      List<Space> filled =
          spaces.all().stream()
              .filter(space -> !Tally.read(view, space).equals(Tally.ZERO))
              .toList();
      // A write must read the tree if that has misfits, or rows with dropped values.
      if (filled.equals(List.of(spaces.entries())) && spaces.unpurgedFrom() == null) {
        trees.put(spaces.entries().family(), tree);
        bytes.merge(
            spaces.entries().family(), source.size(spaces.entries(), KeyRange.ALL), Long::sum);
      } else {
        filled.forEach(space -> neededAtOnce.add(space.family()));
      }
    }
    bytes.keySet().removeAll(neededAtOnce);

    List<ExportPart> parts = new ArrayList<>();
    long sum = 0;
    for (var family : bytes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      sum += family.getValue();
      if (sum > firstBytes) {
        parts.add(
            new ExportPart(
                Set.copyOf(trees.get(family.getKey())),
                Objects.requireNonNull(files.get(family.getKey()))));
      }
    }
    return parts;
  }

  /** Writes them into a database of their own, and returns its files. */
  private static Set<String> copyRecords(View view, Path folder, Tuning tuning) {
    try (Rocks copy = new Rocks(folder, tuning, Rocks.Use.COPY)) {
      Writes writes = new Writes(copy);
      for (Space space : RECORDS) {
        try (Scan scan = view.scan(space)) {
          while (scan.next()) {
            writes.set(space, scan.key().copy(), scan.value().copy());
          }
        }
      }
      writes.commit();
      copy.families().flush();
      return copy.families().fileNames(Space.RECORDS_FAMILY);
    }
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
