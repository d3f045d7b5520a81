package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Shortcuts;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.Shortcut;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Reason;
import io.anabranch.store.tree.RuleTest;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Compiles a build's members into sinks for one task. It is the bulk counterpart of the followers
 * that apply commits. Each member first offers a row to its {@link Shortcut}.
 */
final class Pipeline {
  private static final Span DUPLICATE = Span.of(Reason.DUPLICATE);

  private static final int BYTES_FOR_A_SLOW_ROW = 512;

  private final Build build;
  private final Task task;

  Pipeline(Build build, Task task) {
    this.build = build;
    this.task = task;
  }

  /** Returns the sink that takes the source's stored rows, in key order, to the members. */
  Sink source() {
    Sink members = childrenOf(build.source(), build.layout());
    if (build.slots() == null) {
      return members;
    }
    SlotCodec codec = SlotCodec.of(build.slots());
    Outlet out = new Outlet(members);
    return rows -> {
      byte[] data = rows.data();
      for (int i = 0; i < rows.count(); i++) {
        Bytes row = codec.shown(data, rows.split(i), rows.start(i + 1) - rows.split(i));
        out.add(data, rows.start(i), rows.keyLength(i), row.array(), 0, row.length());
      }
      out.flush();
    };
  }

  /** Returns the sink that takes a tree's rows, in key order, to the members derived from it. */
  private Sink childrenOf(TreeId parent, Layout layout) {
    Sink[] sinks =
        build.childrenOf(parent).stream()
            .map(member -> UnboundedTrees.guard(member, layout, member(member, layout)))
            .toArray(Sink[]::new);
    return rows -> {
      for (Sink sink : sinks) {
        sink.add(rows);
      }
    };
  }

  private Sink member(Build.Member member, Layout source) {
    return switch (member.definition()) {
      case TreeDef.Rows rows -> rows(member, rows);
      case TreeDef.Entries entries -> entries(member, entries, source);
      case TreeDef.Rule rule ->
          rule(member, new RuleTest(rule, source), Shortcuts.rule(source, rule.condition()));
    };
  }

  private Sink rows(Build.Member member, TreeDef.Rows definition) {
    Translator translator = new Translator(definition.mapping());
    Outlet misfits = misfits(member);
    boolean keepsKey = Translator.keepsKey(definition.mapping());
    Outlet out =
        new Outlet(
            keepsKey
                ? shown(member, definition)
                : task.sorted(output(member, Output.Kind.CANDIDATES)));
    Buffer row = new Buffer();
    Buffer newKey = new Buffer();
    long heapBytes = Runtime.getRuntime().maxMemory();
    Buffer candidate = new Buffer();
    int work = workOfARow(definition);
    Shortcut shortcut = Shortcuts.rows(definition.mapping());
    return rows -> {
      byte[] data = rows.data();
      for (int i = 0; (i = out.add(shortcut, rows, i)) < rows.count(); i++) {
        worked(work);
        int key = rows.start(i);
        int keyLength = rows.keyLength(i);
        int length = rows.start(i + 1) - key - keyLength;
        try {
          translator.translate(data, key + keyLength, length, row);
          if (!keepsKey) {
            translator.key(newKey);
          }
        } catch (SqlException e) {
          misfits.add(rows.key(i, new Span()), Span.of(Reason.of(e)));
          continue;
        }
        BuildMemory.requireRoomForRow(length, row.length(), heapBytes);
        if (keepsKey) {
          out.add(data, key, keyLength, row);
        } else {
          newKey.put(data, key, keyLength);
          putLength(candidate, keyLength).put(row.array(), 0, row.length());
          out.add(newKey.array(), 0, newKey.length(), candidate);
        }
      }
      out.flush();
      misfits.flush();
    };
  }

  /** Returns the sink for the rows that a member shows, which come in key order. */
  private Sink shown(Build.Member member, TreeDef.Rows definition) {
    Sink file = task.ordered(output(member, Output.Kind.ROWS));
    Sink children = childrenOf(member.id(), definition.mapping().to());
    return rows -> {
      file.add(rows);
      children.add(rows);
    };
  }

  private Sink entries(Build.Member member, TreeDef.Entries definition, Layout source) {
    EntryEncoder encoder = new EntryEncoder(source, definition.parts(), definition.predicate());
    Outlet misfits = misfits(member);
    Outlet index = sortedEntries(output(member, Output.Kind.INDEX), definition, source);
    Outlet candidates = sortedEntries(output(member, Output.Kind.CANDIDATES), definition, source);
    Buffer entry = new Buffer();
    Buffer value = new Buffer();
    int work = workOfARow(definition);
    Shortcut shortcut =
        Shortcuts.entries(source, definition.parts(), definition.predicate(), definition.unique());
    Outlet usual = definition.unique() ? candidates : index;
    return rows -> {
      byte[] data = rows.data();
      for (int i = 0; (i = usual.add(shortcut, rows, i)) < rows.count(); i++) {
        worked(work);
        int key = rows.start(i);
        int row = rows.split(i);
        try {
          if (!encoder.encode(data, key, row - key, data, row, rows.start(i + 1) - row, entry)) {
            continue;
          }
        } catch (SqlException e) {
          misfits.add(rows.key(i, new Span()), Span.of(Reason.of(e)));
          continue;
        }
        Outlet out = definition.unique() && !encoder.hasNull() ? candidates : index;
        out.add(entry.array(), 0, entry.length(), putLength(value, row - key));
      }
      index.flush();
      candidates.flush();
      misfits.flush();
    };
  }

  private Outlet sortedEntries(Output output, TreeDef.Entries definition, Layout source) {
    return new Outlet(
        LeadingColumn.leads(source, definition)
            ? task.counted(output, new LeadingColumn(source).sortingEachValue(task.sorter(output)))
            : task.sorted(output));
  }

  private Sink rule(Build.Member member, RuleTest test, Shortcut shortcut) {
    Outlet misfits = misfits(member);
    Span span = new Span();
    int work = workOfARow(member.definition());
    return rows -> {
      for (int i = 0; (i = misfits.add(shortcut, rows, i)) < rows.count(); i++) {
        worked(work);
        Bytes reason = test.misfit(rows.value(i, span));
        if (reason != null) {
          misfits.add(rows.key(i, span), Span.of(reason));
        }
      }
      misfits.flush();
    };
  }

  /**
   * Returns the sink for a member's candidates, in order. The first with each value wins, and the
   * others are misfits.
   */
  Sink judge(Build.Member member) {
    Output candidates = output(member, Output.Kind.CANDIDATES);
    Outlet misfits = misfits(member);
    Verdicts verdicts =
        member.definition() instanceof TreeDef.Rows rows
            ? rowVerdicts(member, rows)
            : indexVerdicts(member);
    Buffer last = new Buffer();
    BitSet losers = new BitSet();
    return chunk -> {
      byte[] data = chunk.data();
      losers.clear();
      int before = 0;
      int beforeLength = 0;
      for (int i = 0; i < chunk.count(); i++) {
        int key = chunk.start(i);
        int length = candidates.groupLength(chunk, i);
        if (i == 0
            ? Arrays.equals(last.array(), 0, last.length(), data, key, key + length)
            : chunk.sharedLength(before, key, Math.min(length, beforeLength)) == length) {
          losers.set(i);
          misfits.add(new Span().set(data, key + length, chunk.keyLength(i) - length), DUPLICATE);
        }
        before = key;
        beforeLength = length;
      }
      last.clear().put(data, before, beforeLength);
      misfits.flush();
      verdicts.accept(chunk, losers);
    };
  }

  private interface Verdicts {
    void accept(Chunk candidates, BitSet losers);
  }

  private Verdicts indexVerdicts(Build.Member member) {
    Sink index = task.ordered(output(member, Output.Kind.INDEX));
    return (candidates, _) -> index.add(candidates);
  }

  private Verdicts rowVerdicts(Build.Member member, TreeDef.Rows definition) {
    Output candidates = output(member, Output.Kind.CANDIDATES);
    Outlet claims = new Outlet(task.ordered(output(member, Output.Kind.CLAIMS)));
    Outlet shown = new Outlet(shown(member, definition));
    return (chunk, losers) -> {
      byte[] data = chunk.data();
      for (int i = 0; i < chunk.count(); i++) {
        int key = chunk.start(i);
        int row = chunk.split(i) + Integer.BYTES;
        int rowLength = chunk.start(i + 1) - row;
        claims.add(data, key, chunk.keyLength(i), data, row, losers.get(i) ? rowLength : 0);
        if (!losers.get(i)) {
          shown.add(data, key, candidates.groupLength(chunk, i), data, row, rowLength);
        }
      }
      claims.flush();
      shown.flush();
    };
  }

  /** A chunk of slow rows could take minutes, in which a task would neither rest nor stop. */
  private static int workOfARow(TreeDef.Derived definition) {
    return definition.expressions().stream().anyMatch(CostlyExpressions::mayBeSlow)
        ? BYTES_FOR_A_SLOW_ROW
        : 0;
  }

  private void worked(int bytes) {
    if (bytes > 0) {
      task.context().worked(bytes);
    }
  }

  private Outlet misfits(Build.Member member) {
    Output misfits = output(member, Output.Kind.MISFITS);
    return new Outlet(task.counted(misfits, task.sorter(misfits)));
  }

  private Output output(Build.Member member, Output.Kind kind) {
    return new Output(build.members().indexOf(member), kind);
  }

  private static Buffer putLength(Buffer buffer, int length) {
    buffer.clear().putLong(length, Integer.BYTES);
    return buffer;
  }
}
