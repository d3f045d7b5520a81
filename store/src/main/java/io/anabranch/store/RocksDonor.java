package io.anabranch.store;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.tree.Shape;
import io.anabranch.store.tree.Spaces;
import io.anabranch.store.tree.Staging;
import io.anabranch.store.tree.Tally;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Another store's checkpoint, opened through a private copy so that the folder itself never
 * changes.
 */
final class RocksDonor implements Store.Donor {
  private final Rocks target;
  private final Staging staging;
  private final Path scratch;
  private final Rocks rocks;

  RocksDonor(Rocks target, Staging staging, Tuning tuning, Path checkpoint, Path scratch) {
    this.target = target;
    this.staging = staging;
    this.scratch = scratch;
    Path copy = Folders.create(scratch.resolve("copy"));
    for (Path file : Folders.list(checkpoint)) {
      Path to = copy.resolve(file.getFileName());
      // RocksDB never changes an SST file, but may append to the others.
      Failures.call(() ->
          file.toString().endsWith(".sst") ? Files.createLink(to, file) : Files.copy(file, to));
    }
    rocks = new Rocks(copy, tuning, Rocks.Use.COPY);
  }

  @Override
  public void stage(Map<TreeId, TreeId> trees) {
    Map<Long, Long> families = new HashMap<>();
    try (View view = rocks.view()) {
      Writes writes = new Writes(target);
      Shape shape = Shape.read(view);
      Map<TreeId, Spaces> staged = new HashMap<>();
      trees.forEach((theirs, ours) ->
          staged.put(
              ours,
              shape
                  .complete(theirs)
                  .map(space -> {
                    Space moved =
                        new Space(
                            families.computeIfAbsent(space.family(), this::importFamily),
                            space.slot());
                    Tally.read(view, space).write(writes, moved);
                    return moved;
                  })));
      Failpoints.reach("store.imported");
      staging.add(target, writes, staged);
    } finally {
      families.values().forEach(target.families()::settle);
    }
  }

  private long importFamily(long family) {
    return rocks.families().isEmpty(family)
        ? target.families().create()
        : target.families().importFrom(rocks, family, scratch.resolve("export"));
  }

  @Override
  public void close() {
    rocks.close();
    Failures.run(() -> Folders.delete(scratch));
  }
}
