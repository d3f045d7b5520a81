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
  private final boolean doubted;
  private final Follower children;
  private final Buffer row = new Buffer();

  RowsFollower(TreeDef.Rows definition, Spaces spaces, boolean doubted, Follower children) {
    translator = new Translator(definition.mapping());
    subject = new Foresight.Subject(definition, definition.mapping().from());
    this.spaces = spaces;
    this.doubted = doubted;
    this.children = children;
  }

  @Override
  public void follow(Writer writer, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    Bytes misfit = writer.isEmpty(spaces.misfits()) ? null : writer.get(spaces.misfits(), key);
    Bytes present = before == null || misfit != null ? null : present(writer, key, before);

    Attempt<Bytes> next = attempt(key, after);
    writer.change(spaces.misfits(), key, misfit, next.misfit());
    writer.changeRow(spaces, key, present, next.result(), children);
  }

  /**
   * Returns the row that is stored for one of the source. Translating again is cheaper than
   * reading. But a definition can fail on a row that an earlier one stored: a limit counts from the
   * source's row, and the way back from an interval refuses the time 24:00.
   */
  private @Nullable Bytes present(Writer writer, Bytes key, Bytes source) {
    Bytes translated = doubted ? null : attempt(key, source).result();
    return translated != null ? translated : writer.row(spaces, key);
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
