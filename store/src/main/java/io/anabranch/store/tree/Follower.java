package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.model.row.Slots;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps something current as the rows of its source change. For the loop. */
interface Follower {
  void follow(Writer writer, Bytes key, @Nullable Bytes before, @Nullable Bytes after);

  static Follower all(List<Follower> followers) {
    if (followers.size() <= 1) {
      return followers.isEmpty() ? (_, _, _, _) -> {} : followers.getFirst();
    }
    return (writer, key, before, after) -> {
      for (Follower follower : followers) {
        follower.follow(writer, key, before, after);
      }
    };
  }

  /** Returns what takes rows as they are stored, for one that wants them in their layout. */
  static Follower ofStored(@Nullable Slots slots, Follower follower) {
    if (slots == null) {
      return follower;
    }
    SlotCodec codec = SlotCodec.of(slots);
    return (writer, key, before, after) ->
        follower.follow(
            writer,
            key,
            before == null ? null : codec.shown(before),
            after == null ? null : codec.shown(after));
  }

  /** Compiles the follower of a derived tree. */
  static Follower compile(
      TreeDef.Derived definition,
      Layout source,
      Spaces spaces,
      boolean doubted,
      Follower children) {
    return switch (definition) {
      case TreeDef.Rows rows when spaces.form() == Spaces.Form.REKEYED_ROWS ->
          new RekeyedRowsFollower(rows, spaces, children);
      case TreeDef.Rows rows -> new RowsFollower(rows, spaces, doubted, children);
      case TreeDef.Entries entries -> new IndexFollower(entries, source, spaces);
      case TreeDef.Rule rule -> {
        RuleTest test = new RuleTest(rule, source);
        var subject = new Foresight.Subject(rule, source);
        yield (writer, key, _, after) -> {
          Attempt<Bytes> known = Foresight.find(subject, key, after, Bytes.class);
          writer.replace(
              spaces.misfits(),
              key,
              known != null ? known.result() : after == null ? null : test.misfit(Span.of(after)));
        };
      }
    };
  }
}
