package io.anabranch.branching.seed;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.schema.Table;
import io.anabranch.net.files.FileManifest;
import io.anabranch.store.ExportPart;
import io.anabranch.store.TreeId;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One of production's checkpoints, in the pieces in which it is copied.
 *
 * @param head its records and small tables, without which no other piece can be read
 * @param pieces all of them, with the head
 */
record Loan(FeedRequests.Checkpoint checkpoint, Piece head, List<Piece> pieces) {
  /** Returns the checkpoint that the log names. */
  static Loan of(MirrorState.Seed seed, SeedFiles files) {
    return of(seed, files, seed.checkpoint(), seed.trees());
  }

  /**
   * Returns a later checkpoint, which has those of the seed's tables that were not altered since.
   */
  static Loan later(MirrorState.Seed seed, SeedFiles files, FeedRequests.Checkpoint checkpoint) {
    Tables theirs = checkpoint.tables().current();
    List<Table> same =
        seed.tables().schema().tables().stream()
            .filter(table -> theirs.schema().findTable(table.id()).equals(Optional.of(table)))
            .toList();
    return of(seed, files, checkpoint, theirs.treesIn(seed.tables(), same));
  }

  private static Loan of(
      MirrorState.Seed seed,
      SeedFiles files,
      FeedRequests.Checkpoint checkpoint,
      Map<TreeId, TreeId> trees) {
    String seedId = seed.checkpoint().manifest().id();
    var filesLeft =
        new TreeMap<>(Maps.uniqueIndex(checkpoint.manifest().files(), FileManifest.Entry::name));
    var treesLeft = new HashMap<>(trees);
    List<Piece> pieces = new ArrayList<>();
    for (ExportPart part : Objects.requireNonNullElse(checkpoint.parts(), List.<ExportPart>of())) {
      String id = checkpoint.idOfPart(pieces.size());
      var manifest =
          new FileManifest(
              id,
              part.files().stream()
                  .sorted()
                  .map(name -> Objects.requireNonNull(filesLeft.remove(name)))
                  .toList());
      Map<TreeId, TreeId> own = new HashMap<>();
      Sets.intersection(part.trees(), trees.keySet())
          .forEach(tree -> own.put(tree, treesLeft.remove(tree)));
      pieces.add(new Piece(manifest, files.folder(seedId, id), own));
    }
    String id = checkpoint.manifest().id();
    pieces.addFirst(
        new Piece(
            new FileManifest(id, List.copyOf(filesLeft.values())),
            files.folder(seedId, id),
            treesLeft));
    return new Loan(checkpoint, pieces.getFirst(), pieces);
  }

  /** Returns the trees that are not in the head, as a piece gives them. */
  Map<TreeId, TreeId> laterTrees() {
    Map<TreeId, TreeId> trees = new HashMap<>();
    pieces.stream().skip(1).forEach(piece -> trees.putAll(piece.trees));
    return trees;
  }

  Stream<Piece> piecesWith(Set<TreeId> trees) {
    return pieces.stream().filter(piece -> piece.hasAny(trees));
  }

  /** Returns its piece that has the same trees as one of any loan. */
  Optional<Piece> like(Piece other) {
    return pieces.stream().filter(piece -> piece.ownTrees.equals(other.ownTrees)).findFirst();
  }

  /** Returns whether this replica has every piece that a peer needs. Blocks. */
  boolean isWholeOnDisk() {
    return pieces.stream()
        .allMatch(piece -> piece.ownTrees.isEmpty() || Files.exists(piece.folder));
  }

  boolean covers(Set<TreeId> trees) {
    return pieces.stream()
        .flatMap(piece -> piece.trees.values().stream())
        .collect(Collectors.toSet())
        .containsAll(trees);
  }
}
