package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.CompiledPool;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what derived trees' expressions gave for some rows off the loop, so that the loop need not
 * compute that again. They are pure, so any store of the process may take a result, and any result
 * may be forgotten. For any thread.
 */
public final class Foresight {
  private static final int HEAP_PER_RESULT = 256;
  private static final CompiledPool.Cache<Question, Answer> KNOWN = CompiledPool.PROCESS.newCache();

  /** A tree, and the layout of its source. */
  public record Subject(TreeDef.Derived tree, Layout source) {}

  private record Question(Subject subject, Bytes key, Bytes row) {
    @Override
    public int hashCode() {
      return 31 * key.hashCode() + row.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Question that
          && key.equals(that.key)
          && row.equals(that.row)
          && subject.equals(that.subject);
    }
  }

  private record Answer(Foresight owner, Attempt<?> attempt) {}

  private volatile boolean closed;

  /** Keeps a translated row, an index entry, or a rule's misfit. */
  public void keep(Subject subject, Bytes key, Bytes row, @Nullable Object result) {
    put(new Question(subject, key, row), new Attempt<>(result, null));
  }

  public void keepFailure(Subject subject, Bytes key, Bytes row, SqlException failure) {
    put(new Question(subject, key, row), new Attempt<>(null, Reason.of(failure)));
  }

  public boolean isOpen() {
    return !closed;
  }

  /** Forgets all that this one has kept, and keeps no more. */
  public synchronized void close() {
    closed = true;
    KNOWN.removeIf(answer -> answer.owner().equals(this));
  }

  private synchronized void put(Question question, Attempt<?> attempt) {
    long result =
        switch (attempt.result()) {
          case Translator.Translated(Bytes key, Bytes row) -> (long) key.length() + row.length();
          case EntryEncoder.Entry entry -> entry.bytes().length();
          case Bytes misfit -> misfit.length();
          case null, default -> Writer.length(attempt.misfit());
        };
    if (!closed) {
      KNOWN.put(
          question,
          new Answer(this, attempt),
          HEAP_PER_RESULT + result + question.key().length() + question.row().length());
    }
  }

  /** Returns what a row is known to give, or null. */
  static <T> @Nullable Attempt<T> find(
      Subject subject, Bytes key, @Nullable Bytes row, Class<T> type) {
    Answer known =
        row == null || KNOWN.isEmpty() ? null : KNOWN.get(new Question(subject, key, row));
    return known == null
        ? null
        : new Attempt<>(type.cast(known.attempt().result()), known.attempt().misfit());
  }
}
