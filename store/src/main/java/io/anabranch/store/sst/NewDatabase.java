package io.anabranch.store.sst;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Makes a folder a database, of tables that exist already. It opens none of them, where RocksDB's
 * import reads each one's index and filter into the cache. Its methods block.
 */
public final class NewDatabase {
  private final Path folder;
  private final SequencedSet<String> families = new LinkedHashSet<>(Set.of(Manifest.FIRST_FAMILY));
  private final List<Manifest.Placed> tables = new ArrayList<>();
  private final Map<Path, Map<String, Manifest.Table>> sources = new HashMap<>();

  /** Takes an empty folder. */
  public NewDatabase(Path folder) {
    this.folder = folder;
  }

  /** Gives a family another database's files, at their levels, and returns their new names. */
  public Set<String> link(String family, Path source, Set<String> names) throws IOException {
    if (!sources.containsKey(source)) {
      sources.put(source, Manifest.read(source));
    }
    families.add(family);
    Set<String> linked = new HashSet<>();
    for (Manifest.Table table : Manifest.oldestFirst(sources.get(source), names)) {
      linked.add(next().getFileName().toString());
      link(family, source, table);
    }
    return linked;
  }

  /** A family's tables must come oldest first. */
  void link(String family, Path source, Manifest.Table table) throws IOException {
    Files.createLink(next(), source.resolve(table.name()));
    tables.add(new Manifest.Placed(family, table));
  }

  private Path next() {
    return folder.resolve(Manifest.nameAt(tables.size()));
  }

  /** Makes it durable. */
  public void finish() throws IOException {
    Manifest.create(folder, List.copyOf(families), tables);
  }
}
