package io.anabranch.store;

import com.google.common.collect.Multimaps;
import io.anabranch.base.Caching;
import io.anabranch.base.Folders;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.rocks.View;
import io.anabranch.store.sst.TableCheck;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * Checks the files of some spaces, through links in a folder of its own. If they have any, the
 * store is flushed first, so that what was written after those files is read from the disk too.
 */
record SpaceCheck(
    Rocks rocks, List<Space> spaces, Path folder, Runnable flush, BooleanSupplier wanted)
    implements Runnable {
  @Override
  public void run() {
    Folders.create(folder);
    try {
      List<TableFile> links = link();
      if (!links.isEmpty()) {
        links.forEach(link -> Folders.delete(folder.resolve(link.name())));
        flush.run();
        links = link();
      }
      Caching caching =
          rocks.cachingFor(
              links.stream()
                  .mapToLong(link -> folder.resolve(link.name()).toFile().length())
                  .sum());
      for (TableFile link : links) {
        Path table = folder.resolve(link.name());
        TableCheck.verify(table, caching, _ -> requireWanted());
        Folders.delete(table);
      }
    } finally {
      Folders.delete(folder);
    }
  }

  private List<TableFile> link() {
    List<TableFile> links = new ArrayList<>();
    try (View _ = rocks.view()) {
      Multimaps.index(spaces, Space::family)
          .asMap()
          .forEach((family, own) ->
              links.addAll(
                  rocks.link(
                      family,
                      file -> own.stream().anyMatch(space -> file.overlaps(space, KeyRange.ALL)),
                      folder,
                      "")));
    }
    return links;
  }

  private void requireWanted() {
    if (!wanted.getAsBoolean()) {
      throw new CancellationException();
    }
  }
}
