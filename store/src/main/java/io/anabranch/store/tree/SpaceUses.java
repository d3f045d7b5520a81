package io.anabranch.store.tree;

import io.anabranch.store.rocks.Space;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Counts the trees, freezes and builds that use each space, so that one of them can come or go
 * without a look at the others. It is immutable.
 */
final class SpaceUses {
  private static final Comparator<Space> ORDER =
      Comparator.comparingLong(Space::slot).thenComparingLong(Space::family);

  /** An entry of a sorted map takes half the heap of a hashed one's, and each tree has three. */
  private static final PMap<Space, Integer> NO_COUNTS = TreePMap.empty(ORDER);

  static final SpaceUses NONE = new SpaceUses(NO_COUNTS, HashTreePMap.empty());

  /**
   * What one tree, freeze or build uses.
   *
   * @param captured the views for which writes must leave before-images
   */
  record Use(List<Space> spaces, List<Frozen> captured) {
    private static final Use NOTHING = new Use(List.of(), List.of());

    static Use of(@Nullable Tree tree) {
      Spaces spaces = tree == null ? null : tree.spaces();
      if (spaces == null) {
        return NOTHING;
      }
      if (spaces.changed() == null) {
        return new Use(spaces.all(), List.of());
      }
      // As a second user, the wait for the files keeps moves and purges away.
      return new Use(
          Stream.concat(spaces.all().stream(), Stream.of(spaces.entries())).toList(),
          List.of(new Frozen(spaces.entries(), spaces.changed(), Tally.ZERO)));
    }

    /** A full disk can keep a fill from ending, and writes then still go to its files. */
    static Use of(@Nullable Fill fill) {
      return fill == null ? NOTHING : new Use(List.of(fill.to(), fill.counted()), List.of());
    }

    static Use of(@Nullable Freeze freeze) {
      if (freeze == null) {
        return NOTHING;
      }
      List<Frozen> views =
          freeze.trees().values().stream().flatMap(held -> held.all().stream()).toList();
      return new Use(
          views.stream().flatMap(view -> Stream.of(view.live(), view.images())).toList(), views);
    }

    static Use of(@Nullable Build build) {
      if (build == null) {
        return NOTHING;
      }
      Frozen input = build.input();
      List<Space> spaces = new ArrayList<>(List.of(input.live(), input.images(), build.consumed()));
      build.spaces().values().forEach(member -> spaces.addAll(member.all()));
      return new Use(spaces, build.loaded() ? List.of() : List.of(input));
    }
  }

  private final PMap<Space, Integer> users;
  private final PMap<Space, PMap<Space, Integer>> images;

  private SpaceUses(PMap<Space, Integer> users, PMap<Space, PMap<Space, Integer>> images) {
    this.users = users;
    this.images = images;
  }

  SpaceUses replace(Use before, Use after) {
    return count(before, -1).count(after, 1);
  }

  private SpaceUses count(Use use, int more) {
    PMap<Space, Integer> nextUsers = users;
    for (Space space : use.spaces()) {
      nextUsers = count(nextUsers, space, more);
    }
    PMap<Space, PMap<Space, Integer>> nextImages = images;
    for (Frozen frozen : use.captured()) {
      PMap<Space, Integer> counts =
          count(nextImages.getOrDefault(frozen.live(), NO_COUNTS), frozen.images(), more);
      nextImages =
          counts.isEmpty()
              ? nextImages.minus(frozen.live())
              : nextImages.plus(frozen.live(), counts);
    }
    return new SpaceUses(nextUsers, nextImages);
  }

  private static PMap<Space, Integer> count(PMap<Space, Integer> counts, Space space, int more) {
    int count = counts.getOrDefault(space, 0) + more;
    return count == 0 ? counts.minus(space) : counts.plus(space, count);
  }

  Set<Space> all() {
    return users.keySet();
  }

  boolean hasOneUser(Space space) {
    return users.getOrDefault(space, 0) == 1;
  }

  boolean contains(Space space) {
    return users.containsKey(space);
  }

  /** Returns the spaces that need the earlier value of a key that is written in this one. */
  Set<Space> imagesOf(Space space) {
    PMap<Space, Integer> counts = images.get(space);
    return counts == null ? Set.of() : counts.keySet();
  }
}
