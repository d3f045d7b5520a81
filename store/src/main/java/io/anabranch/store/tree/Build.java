package io.anabranch.store.tree;

import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Space;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one pass over a source, which makes one or more trees.
 *
 * <p>Until it is loaded, writes to the source leave before-images in {@code input}, so any range
 * can be read as of the start. From then on no image is added. A key that has one is still pending,
 * and every other key is kept current by the source's own batch.
 *
 * @param members the trees derived from the source, each followed by its own new children
 * @param consumed an empty space, whose tally counts the source rows that the members reflect
 * @param spaces where the members are, once that is known
 * @param slots where the source has its columns, if it was altered in place
 */
public record Build(
    long id,
    TreeId source,
    Layout layout,
    Frozen input,
    List<Member> members,
    Space consumed,
    Map<TreeId, Spaces> spaces,
    boolean loaded,
    @Nullable Slots slots) {
  /** One tree being built. */
  public record Member(TreeId id, TreeDef.Derived definition) {}

  /** Returns whether the members follow the source, rather than a freeze of it. */
  public boolean live() {
    return members.getFirst().definition().at() == null;
  }

  public List<Member> childrenOf(TreeId parent) {
    return members.stream().filter(member -> member.definition().source().equals(parent)).toList();
  }

  /** Returns the layout of the source, or of a member that holds rows. */
  public Layout layoutOf(TreeId rows) {
    for (Member member : members) {
      if (member.id().equals(rows) && member.definition() instanceof TreeDef.Rows made) {
        return made.mapping().to();
      }
    }
    return layout;
  }

  Build with(Map<TreeId, Spaces> spaces, boolean loaded) {
    return new Build(id, source, layout, input, members, consumed, spaces, loaded, slots);
  }
}
