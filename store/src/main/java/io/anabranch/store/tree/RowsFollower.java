package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.Buffer;
import io.anabranch.store.TreeDef;
import org.jspecify.annotations.Nullable;

/** Keeps translated rows that have their source's keys. */
final class RowsFollower implements Follower {
  private final Translator translator;
  private final Foresight.Subject subject;
  private final Spaces spaces;
  private final boolean redefined;
  private final Follower children;
  private final Buffer row = new Buffer();

  RowsFollower(TreeDef.Rows definition, Spaces spaces, boolean redefined, Follower children) {
    translator = new Translator(definition.mapping());
    subject = new Foresight.Subject(definition, definition.mapping().from());
    this.spaces = spaces;
    this.redefined = redefined;
    this.children = children;
  }

  @Override
  public void follow(Writer writer, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    // Translating again is cheaper than reading, but an earlier definition may have given another
    // row.
    Attempt<Bytes> earlier = attempt(key, redefined ? null : before);
    // A row that is past a limit may have been stored by a release that had no such limit.
    Bytes present =
        redefined || earlier.isPastALimit() ? writer.row(spaces, key) : earlier.result();

    Attempt<Bytes> next = attempt(key, after);
    writer.replace(spaces.misfits(), key, next.misfit());
    writer.changeRow(spaces, key, present, next.result(), children);
  }

  private Attempt<Bytes> attempt(Bytes key, @Nullable Bytes source) {
    Attempt<Translator.Translated> known =
        Foresight.find(subject, key, source, Translator.Translated.class);
    if (known == null) {
      return Attempt.of(source, this::translate);
    }
    Translator.Translated result = known.result();
    return new Attempt<>(result == null ? null : result.row(), known.misfit());
  }

  private Bytes translate(Bytes source) {
    translator.translate(source.array(), 0, source.length(), row);
    return row.toBytes();
  }
}
