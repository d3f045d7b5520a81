package io.anabranch.merge;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.anabranch.model.change.Meanings;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Dependencies;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.sql.print.DefinitionPrinter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Merges the definitions, once the tables are merged. */
final class DefinitionMerge {
  private final Schema base;
  private final Schema production;
  private final Schema branch;
  private final Conflicts conflicts;

  DefinitionMerge(Schema base, Schema production, Schema branch, Conflicts conflicts) {
    this.base = base;
    this.production = production;
    this.branch = branch;
    this.conflicts = conflicts;
  }

  /** Returns the merged tables with the merged definitions. */
  Schema into(Schema tables) {
    Supplier<Twins> twins = Suppliers.memoize(() -> new Twins(base, branch, tables));
    List<Definition> merged = new ArrayList<>();
    Set<Definition> unmatched = new LinkedHashSet<>(branch.definitions());
    for (Definition ours : production.definitions()) {
      Optional<Definition> theirs = branch.findDefinition(ours.id()).or(() -> twinOf(ours));
      theirs.ifPresent(unmatched::remove);
      merge(Optional.of(ours), theirs, twins, merged);
    }
    unmatched.forEach(theirs -> merge(Optional.empty(), Optional.of(theirs), twins, merged));
    Schema result = tables.withDefinitions(merged);
    if (conflicts.count() == 0) {
      Dependencies.broken(result, production, branch).forEach(this::report);
    }
    return result;
  }

  /** Reports what one side has made, and the other's edits would give another meaning. */
  void requireSameMeanings(Schema merged, SchemaChange forProduction, SchemaChange forBranch) {
    Streams.concat(
            Meanings.ofViews(forProduction, merged, view -> isKnownTo(branch, production, view)),
            Meanings.ofViews(forBranch, merged, view -> isKnownTo(production, branch, view)),
            Meanings.ofDefaults(merged, base, List.of(production, branch)))
        .forEach(this::report);
  }

  /** Returns whether the side has written the view's query too, or the other side has not. */
  private boolean isKnownTo(Schema side, Schema other, View view) {
    return wrote(side, view) || !wrote(other, view);
  }

  private boolean wrote(Schema side, View view) {
    Optional<List<ViewPart>> old = base.findDefinition(view.id()).map(each -> ((View) each).text());
    return side.findDefinition(view.id())
        .map(View.class::cast)
        .or(() -> side.find(View.class, view.name()).filter(this::isNew))
        .filter(own -> !old.equals(Optional.of(own.text())))
        .isPresent();
  }

  private void report(Dependencies.Broken broken) {
    String sound = "(has all that it needs)";
    conflicts.add(
        new Conflicts.Subject(broken.object(), sound, sound, sound),
        new Clash("With the edits of both sides it " + broken.reason() + ".", Clash.START_AGAIN));
  }

  private void merge(
      Optional<Definition> ours,
      Optional<Definition> theirs,
      Supplier<Twins> twins,
      List<Definition> merged) {
    Definition present = ours.or(() -> theirs).orElseThrow();
    Optional<Definition> old = base.findDefinition(present.id());
    conflicts.attempt(
        () ->
            new Conflicts.Subject(
                present.kind() + " " + old.orElse(present).name(),
                describe(old, base),
                describe(ours, production),
                describe(theirs, branch)),
        () -> {
          Optional<Definition> carried =
              theirs.map(each -> carry(each, twins).withId(present.id()));
          if (ours.isPresent() && carried.isPresent()) {
            merged.add(
                old.isPresent()
                    ? keptByBoth(old.get(), present, carried.get())
                    : addedByBoth(present, carried.get()));
          } else if (old.isEmpty()) {
            merged.add(carried.orElse(present));
          } else if (!present.equals(old.get())) {
            throw Clash.droppedAndChanged(ours.isEmpty());
          }
        });
  }

  private Optional<Definition> twinOf(Definition ours) {
    return branch
        .find(ours.getClass(), ours.name())
        .map(Definition.class::cast)
        .filter(theirs -> isNew(ours) && isNew(theirs));
  }

  private boolean isNew(Definition definition) {
    return base.findDefinition(definition.id()).isEmpty();
  }

  /** Gives the objects that both sides added production's ids, in a definition of the branch. */
  private static Definition carry(Definition theirs, Supplier<Twins> twins) {
    return switch (theirs) {
      case View view -> view.renumbered(twins.get()::idOf);
      case Sequence sequence when sequence.owner() != null ->
          sequence.withOwner(new ColumnId(twins.get().idOf(sequence.owner().value())));
      default -> theirs;
    };
  }

  private static Definition addedByBoth(Definition ours, Definition theirs) {
    if (!ours.equals(theirs)) {
      throw Clash.addedTwice();
    }
    return ours;
  }

  private static Definition keptByBoth(Definition old, Definition ours, Definition theirs) {
    String name = Clash.pick("name", old.name(), ours.name(), theirs.name());
    return Clash.pick("definition", old.withName(name), ours.withName(name), theirs.withName(name));
  }

  private static String describe(Optional<Definition> definition, Schema schema) {
    return definition
        .map(each -> DefinitionPrinter.describe(each, schema))
        .orElse(Conflicts.ABSENT);
  }
}
