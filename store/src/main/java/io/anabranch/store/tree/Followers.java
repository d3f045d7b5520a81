package io.anabranch.store.tree;

import io.anabranch.base.CompiledPool;
import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The followers of one shape's trees, compiled when a tree is first written. For the loop. */
final class Followers {
  private final Shape shape;

  private final Map<TreeId, Follower> ofTree = new HashMap<>();
  private final Map<Long, Follower> ofBuild = new HashMap<>();
  private final CompiledPool.Cache<Follower, Follower> compiled = CompiledPool.PROCESS.newCache();

  Followers(Shape shape) {
    this.shape = shape;
  }

  /** Lets go of all that was compiled. */
  void release() {
    compiled.clear();
  }

  /** Returns everything that must hear of a change to a complete tree's stored rows. */
  Follower of(TreeId source) {
    Follower known = ofTree.get(source);
    if (known != null) {
      return known;
    }
    List<Follower> followers = new ArrayList<>();
    List<Follower> complete = new ArrayList<>();
    Set<Long> builds = new HashSet<>();
    Slots slots = shape.complete(source).slots();
    for (TreeId id : shape.childrenOf(source)) {
      Tree child = Objects.requireNonNull(shape.tree(id));
      Build build = shape.buildOf(id);
      if (child.spaces() != null) {
        Layout layout = Objects.requireNonNull(Objects.requireNonNull(shape.tree(source)).layout());
        complete.add(
            new ShrinkingFollower(
                compiled,
                (TreeDef.Derived) child.definition(),
                layout,
                child.spaces(),
                child.doubted(),
                of(id)));
      } else if (build != null && build.loaded() && builds.add(build.id())) {
        followers.add(unlessPending(build));
      }
    }
    if (!complete.isEmpty()) {
      followers.add(Follower.ofStored(slots, Follower.all(complete)));
    }
    Follower all = Follower.all(followers);
    ofTree.put(source, all);
    return all;
  }

  private Follower unlessPending(Build build) {
    Follower members = of(build);
    return (writer, key, before, after) -> {
      if (writer.get(build.input().images(), key) == null) {
        members.follow(writer, key, before, after);
      }
    };
  }

  /** Returns what applies a change of the source to a build's members. */
  Follower of(Build build) {
    return ofBuild.computeIfAbsent(
        build.id(),
        _ ->
            Follower.all(
                List.of(
                    (writer, key, before, after) ->
                        writer.count(build.consumed(), key, before, after),
                    Follower.ofStored(
                        build.slots(), members(build, build.source(), build.layout())))));
  }

  private Follower members(Build build, TreeId parent, Layout layout) {
    List<Follower> followers = new ArrayList<>();
    for (Build.Member member : build.childrenOf(parent)) {
      Follower children =
          member.definition() instanceof TreeDef.Rows rows
              ? members(build, member.id(), rows.mapping().to())
              : Follower.all(List.of());
      followers.add(
          new ShrinkingFollower(
              compiled,
              member.definition(),
              layout,
              Objects.requireNonNull(build.spaces().get(member.id())),
              false,
              children));
    }
    return Follower.all(followers);
  }
}
