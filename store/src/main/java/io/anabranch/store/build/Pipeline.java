package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Reason;
import io.anabranch.store.tree.RuleTest;

/**
 * Compiles a build's members into sinks for one task. It is the bulk counterpart of the followers
 * that apply commits.
 */
final class Pipeline {
  private static final Span NOTHING = Span.of(Bytes.EMPTY);
  private static final Span DUPLICATE = Span.of(Reason.DUPLICATE);

  private final Build build;
  private final Task task;

  Pipeline(Build build, Task task) {
    this.build = build;
    this.task = task;
  }

  /** Returns the sink that takes a tree's rows, in key order, to the members derived from it. */
  Sink childrenOf(TreeId parent, Layout layout) {
    Sink[] sinks =
        build.childrenOf(parent).stream()
            .map(member -> member(member, layout))
            .toArray(Sink[]::new);
    return (key, row) -> {
      for (Sink sink : sinks) {
        sink.add(key, row);
      }
    };
  }

  private Sink member(Build.Member member, Layout source) {
    return switch (member.definition()) {
      case TreeDef.Rows rows -> rows(member, rows);
      case TreeDef.Entries entries -> entries(member, entries, source);
      case TreeDef.Rule rule -> rule(member, new RuleTest(rule, source));
    };
  }

  private Sink rows(Build.Member member, TreeDef.Rows definition) {
    Translator translator = new Translator(definition.mapping());
    Sink misfits = task.sorted(output(member, Output.Kind.MISFITS));
    boolean keepsKey = Translator.keepsKey(definition.mapping());
    Sink out =
        keepsKey ? shown(member, definition) : task.sorted(output(member, Output.Kind.CANDIDATES));
    Buffer row = new Buffer();
    Buffer newKey = new Buffer();
    Buffer candidate = new Buffer();
    Span keySpan = new Span();
    Span valueSpan = new Span();
    return (key, source) -> {
      try {
        translator.translate(source.array(), source.from(), source.length(), row);
        if (!keepsKey) {
          translator.key(newKey);
        }
      } catch (SqlException e) {
        misfits.add(key, Span.of(Reason.of(e)));
        return;
      }
      if (keepsKey) {
        out.add(key, valueSpan.set(row));
        return;
      }
      newKey.put(key.array(), key.from(), key.length());
      putLength(candidate, key).put(row.array(), 0, row.length());
      out.add(keySpan.set(newKey), valueSpan.set(candidate));
    };
  }

  /** Returns the sink for the rows that a member shows, which come in key order. */
  private Sink shown(Build.Member member, TreeDef.Rows definition) {
    Sink rows = task.ordered(output(member, Output.Kind.ROWS));
    Sink children = childrenOf(member.id(), definition.mapping().to());
    return (key, row) -> {
      rows.add(key, row);
      children.add(key, row);
    };
  }

  private Sink entries(Build.Member member, TreeDef.Entries definition, Layout source) {
    EntryEncoder encoder = new EntryEncoder(source, definition.parts(), definition.predicate());
    Sink misfits = task.sorted(output(member, Output.Kind.MISFITS));
    Sink index = task.sorted(output(member, Output.Kind.INDEX));
    Sink candidates = task.sorted(output(member, Output.Kind.CANDIDATES));
    Buffer entry = new Buffer();
    Buffer value = new Buffer();
    Span keySpan = new Span();
    Span valueSpan = new Span();
    Sink sink =
        (key, row) -> {
          try {
            if (!encoder.encode(
                key.array(),
                key.from(),
                key.length(),
                row.array(),
                row.from(),
                row.length(),
                entry)) {
              return;
            }
          } catch (SqlException e) {
            misfits.add(key, Span.of(Reason.of(e)));
            return;
          }
          Sink out = definition.unique() && !encoder.hasNull() ? candidates : index;
          out.add(keySpan.set(entry), valueSpan.set(putLength(value, key)));
        };
    if (!LeadingColumn.leads(source, definition)) {
      return sink;
    }
    return new LeadingColumn(source)
        .onChange(
            task.sorter(
                    output(
                        member, definition.unique() ? Output.Kind.CANDIDATES : Output.Kind.INDEX))
                ::spill,
            sink);
  }

  private Sink rule(Build.Member member, RuleTest test) {
    Sink misfits = task.sorted(output(member, Output.Kind.MISFITS));
    return (key, row) -> {
      Bytes reason = test.misfit(row);
      if (reason != null) {
        misfits.add(key, Span.of(reason));
      }
    };
  }

  /**
   * Returns the sink for a member's candidates, in order. The first with each value wins, and the
   * others are misfits.
   */
  Sink judge(Build.Member member) {
    Output candidates = output(member, Output.Kind.CANDIDATES);
    Sink misfits = task.sorted(output(member, Output.Kind.MISFITS));
    Verdict verdict =
        member.definition() instanceof TreeDef.Rows rows
            ? rowVerdict(member, rows)
            : indexVerdict(member);
    Buffer winner = new Buffer();
    Span unique = new Span();
    Span other = new Span();
    return (key, value) -> {
      int length = candidates.groupLength(key, value);
      boolean wins = unique.set(key.array(), key.from(), length).compareTo(other.set(winner)) != 0;
      if (wins) {
        winner.clear().put(key.array(), key.from(), length);
      } else {
        misfits.add(other.set(key.array(), key.from() + length, key.length() - length), DUPLICATE);
      }
      verdict.accept(key, value, unique, wins);
    };
  }

  private interface Verdict {
    void accept(Span key, Span value, Span unique, boolean wins);
  }

  private Verdict indexVerdict(Build.Member member) {
    Sink index = task.ordered(output(member, Output.Kind.INDEX));
    return (key, value, _, _) -> index.add(key, value);
  }

  private Verdict rowVerdict(Build.Member member, TreeDef.Rows definition) {
    Sink claims = task.ordered(output(member, Output.Kind.CLAIMS));
    Sink shown = shown(member, definition);
    Span row = new Span();
    return (key, value, newKey, wins) -> {
      row.set(value.array(), value.from() + Integer.BYTES, value.length() - Integer.BYTES);
      claims.add(key, wins ? NOTHING : row);
      if (wins) {
        shown.add(newKey, row);
      }
    };
  }

  private Output output(Build.Member member, Output.Kind kind) {
    return new Output(build.members().indexOf(member), kind);
  }

  private static Buffer putLength(Buffer buffer, Span key) {
    buffer.clear();
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      buffer.put(key.length() >>> shift);
    }
    return buffer;
  }
}
