package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.Translator;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Writes;
import org.jspecify.annotations.Nullable;

/**
 * Keeps translated rows under new keys. Of the rows that claim one key, that with the lowest source
 * key shows.
 */
final class RekeyedRowsFollower implements Follower {
  private static final Bytes SHOWS = Bytes.EMPTY;

  private final Translator translator;
  private final Foresight.Subject subject;
  private final Spaces spaces;
  private final Follower children;

  RekeyedRowsFollower(TreeDef.Rows definition, Spaces spaces, Follower children) {
    translator = new Translator(definition.mapping());
    subject = new Foresight.Subject(definition, definition.mapping().from());
    this.spaces = spaces;
    this.children = children;
  }

  @Override
  public void follow(Writer writer, Bytes source, @Nullable Bytes before, @Nullable Bytes after) {
    Translator.Translated old = attempt(source, before).result();
    Attempt<Translator.Translated> attempt = attempt(source, after);
    Translator.Translated next = attempt.result();
    if (old != null && next != null && old.key().equals(next.key())) {
      update(writer, source, next);
      return;
    }
    writer.replace(spaces.misfits(), source, attempt.misfit());
    if (old != null) {
      withdraw(writer, source, old.key());
    }
    if (next != null) {
      claim(writer, source, next);
    }
  }

  private Attempt<Translator.Translated> attempt(Bytes key, @Nullable Bytes row) {
    Attempt<Translator.Translated> known =
        Foresight.find(subject, key, row, Translator.Translated.class);
    return known != null ? known : Attempt.of(row, translator::translate);
  }

  private void update(Writer writer, Bytes source, Translator.Translated row) {
    Bytes claim = Keys.join(row.key(), source);
    Bytes held = writer.get(spaces.claims(), claim);
    if (SHOWS.equals(held)) {
      show(writer, row.key(), row.row());
    } else {
      writer.change(spaces.claims(), claim, held, row.row());
    }
  }

  private void withdraw(Writer writer, Bytes source, Bytes key) {
    Bytes claim = Keys.join(key, source);
    Bytes held = writer.get(spaces.claims(), claim);
    writer.change(spaces.claims(), claim, held, null);
    if (!SHOWS.equals(held)) {
      return;
    }
    Writes.Entry heir =
        writer.isEmpty(spaces.misfits()) ? null : writer.first(spaces.claims(), key);
    if (heir != null) {
      writer.change(spaces.claims(), heir.key(), heir.value(), SHOWS);
      writer.replace(spaces.misfits(), Keys.suffix(heir.key(), key.length()), null);
    }
    show(writer, key, heir == null ? null : heir.value());
  }

  private void claim(Writer writer, Bytes source, Translator.Translated row) {
    Bytes claim = Keys.join(row.key(), source);
    Bytes shown = writer.get(spaces.entries(), row.key());
    Writes.Entry holder = shown == null ? null : writer.first(spaces.claims(), row.key());
    if (holder != null && holder.key().compareTo(claim) < 0) {
      writer.change(spaces.claims(), claim, null, row.row());
      writer.replace(spaces.misfits(), source, Reason.DUPLICATE);
      return;
    }
    if (holder != null) {
      writer.change(spaces.claims(), holder.key(), SHOWS, shown);
      writer.replace(
          spaces.misfits(), Keys.suffix(holder.key(), row.key().length()), Reason.DUPLICATE);
    }
    writer.change(spaces.claims(), claim, null, SHOWS);
    show(writer, row.key(), row.row());
  }

  private void show(Writer writer, Bytes key, @Nullable Bytes row) {
    Bytes shown = writer.get(spaces.entries(), key);
    if (writer.change(spaces.entries(), key, shown, row)) {
      children.follow(writer, key, shown, row);
    }
  }
}
