package io.anabranch.merge;

import com.google.common.collect.Streams;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.schema.Views;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.DefinitionPrinter;
import io.anabranch.sql.print.ViewPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The statements for views, written in the phases that {@link ChangeScript} asks for. A view that
 * would be in the way of another statement is dropped first, and created again at the end.
 */
final class ViewScript {
  private final Schema after;
  private final List<MergeResult.Change> script;

  /** The old views that no statement drops, by their ids. */
  private final Map<Long, View> standing = new LinkedHashMap<>();

  private final List<View> dropped = new ArrayList<>();

  /**
   * Makes a writer.
   *
   * @param converted the columns for which the script has an ALTER COLUMN ... TYPE
   */
  ViewScript(
      Schema before,
      Schema after,
      Supplier<Set<ColumnId>> converted,
      List<MergeResult.Change> script) {
    this.after = after;
    this.script = script;
    var old = new Views(before);
    var now = new Views(after);
    Set<Long> gone = new HashSet<>();
    for (View view : old.inOrder()) {
      if (successor(view).filter(next -> keepsColumns(view, next)).isPresent()
          && now.lack(view, old).isEmpty()
          && view.sources().stream().noneMatch(gone::contains)
          && view.parts(ViewPart.SourceColumn.class)
              .noneMatch(column -> converted.get().contains(column.id()))) {
        standing.put(view.id(), view);
      } else {
        gone.add(view.id());
        dropped.add(view);
      }
    }
  }

  /** Returns the ids of the objects whose comments these statements lose. */
  Stream<Long> remade() {
    return dropped.stream()
        .flatMap(view ->
            Stream.concat(
                Stream.of(view.id()), view.columns().stream().map(column -> column.id().value())));
  }

  void drop() {
    dropped.reversed().forEach(view -> add(view, "DROP VIEW " + DefinitionPrinter.name(view)));
  }

  void addRenames(Renames renames) {
    for (View view : standing.values()) {
      View next = successor(view).orElseThrow();
      renames.add(
          view.name(),
          next.name(),
          (from, to) ->
              add(
                  next,
                  "ALTER VIEW "
                      + DefinitionPrinter.name(view.withName(from))
                      + " RENAME TO "
                      + Names.quote(to)));
    }
  }

  void create() {
    var printer = new ViewPrinter(after);
    for (View view : new Views(after).inOrder()) {
      View old = standing.get(view.id());
      if (old == null) {
        add(view, printer.create(view));
        continue;
      }
      var renames =
          new Renames(
              Stream.concat(old.columns().stream(), view.columns().stream())
                  .map(View.Output::name));
      Streams.forEachPair(
          old.columns().stream(),
          view.columns().stream(),
          (was, is) ->
              renames.add(
                  was.name(),
                  is.name(),
                  (from, to) ->
                      add(
                          view,
                          "ALTER VIEW "
                              + DefinitionPrinter.name(view)
                              + " RENAME COLUMN "
                              + TableScript.fromTo(from, to))));
      renames.run();
      if (!old.text().equals(view.text())) {
        add(view, printer.replace(view));
      }
    }
  }

  private Optional<View> successor(View view) {
    return after.findDefinition(view.id()).map(View.class::cast);
  }

  /** A revert can take columns from a view, which CREATE OR REPLACE cannot. */
  private static boolean keepsColumns(View old, View next) {
    return old.columns().size() <= next.columns().size()
        && Streams.zip(
                old.columns().stream(),
                next.columns().stream(),
                (was, is) -> was.type().equals(is.type()))
            .allMatch(same -> same);
  }

  private void add(View view, String sql) {
    script.add(new MergeResult.Change("view " + view.name(), sql));
  }
}
