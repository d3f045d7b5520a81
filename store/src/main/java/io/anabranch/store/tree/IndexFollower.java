package io.anabranch.store.tree;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.Writes;
import org.jspecify.annotations.Nullable;

/**
 * Keeps index entries. A duplicate of a unique value gets its entry too, and is a misfit besides.
 */
final class IndexFollower implements Follower {
  private final EntryEncoder encoder;
  private final Foresight.Subject subject;
  private final boolean unique;
  private final Spaces spaces;

  IndexFollower(TreeDef.Entries definition, Layout source, Spaces spaces) {
    encoder = new EntryEncoder(source, definition.parts(), definition.predicate());
    subject = new Foresight.Subject(definition, source);
    unique = definition.unique();
    this.spaces = spaces;
  }

  @Override
  public void follow(Writer writer, Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    EntryEncoder.Entry old = attempt(key, before).result();
    Attempt<EntryEncoder.Entry> attempt = attempt(key, after);
    EntryEncoder.Entry next = attempt.result();
    if (old != null && old.equals(next)) {
      return;
    }
    Bytes value = Bytes.wrap(Ints.toByteArray(key.length()));
    writer.replace(spaces.misfits(), key, attempt.misfit());
    if (old != null) {
      writer.change(spaces.entries(), old.bytes(), value, null);
      Bytes heir = writer.isEmpty(spaces.misfits()) ? null : lowestRival(writer, old);
      if (heir != null) {
        writer.replace(spaces.misfits(), heir, null);
      }
    }
    if (next != null) {
      Bytes rival = lowestRival(writer, next);
      if (rival != null) {
        writer.replace(spaces.misfits(), rival.compareTo(key) < 0 ? key : rival, Reason.DUPLICATE);
      }
      writer.change(spaces.entries(), next.bytes(), null, value);
    }
  }

  /** This runs for every row, so it makes no lambda for {@link Attempt#of}. */
  private Attempt<EntryEncoder.Entry> attempt(Bytes key, @Nullable Bytes row) {
    Attempt<EntryEncoder.Entry> known = Foresight.find(subject, key, row, EntryEncoder.Entry.class);
    if (known != null) {
      return known;
    }
    try {
      return new Attempt<>(row == null ? null : encoder.encode(key, row), null);
    } catch (SqlException e) {
      return new Attempt<>(null, Reason.of(e));
    }
  }

  /** Returns the key of the lowest row that has this entry's unique value. */
  private @Nullable Bytes lowestRival(Writer writer, EntryEncoder.Entry entry) {
    if (!unique || entry.hasNull()) {
      return null;
    }
    Writes.Entry first =
        writer.rival(spaces.entries(), Span.of(entry.bytes()).copy(0, entry.prefixLength()));
    return first == null ? null : Keys.suffix(first.key(), entry.prefixLength());
  }
}
