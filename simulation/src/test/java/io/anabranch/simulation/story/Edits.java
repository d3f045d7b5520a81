package io.anabranch.simulation.story;

import io.anabranch.simulation.story.model.Column;
import io.anabranch.simulation.story.model.Edit;
import io.anabranch.simulation.story.model.Formula;
import io.anabranch.simulation.story.model.Rule;
import io.anabranch.simulation.story.model.Table;
import io.anabranch.simulation.story.model.Type;
import io.anabranch.simulation.story.model.Unmodelled;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;

/** Draws tables, and DDL for them. */
final class Edits {
  private static final List<Type> NUMBERS = List.of(Type.SMALLINT, Type.INT, Type.INT, Type.BIGINT);
  private final Dice dice;
  private final Dice.Menu<Table, Edit> menu;
  private final List<Edit> past = new ArrayList<>();
  private int lastId;

  Edits(Dice dice, boolean withForeignKeys) {
    this.dice = dice;
    menu =
        dice.new Menu<Table, Edit>()
            .always(
                3,
                table ->
                    new Edit.AddColumn(
                        table.id(), column(), dice.chance(0.4) ? anyColumn(table).id() : null))
            .sometimes(3, this::dropColumn)
            .sometimes(
                1,
                table -> new Edit.RenameColumn(table.id(), anyColumn(table).id(), "c" + ++lastId))
            .sometimes(3, this::retype)
            .sometimes(
                3,
                table ->
                    new Edit.Rewrite(
                        table.id(), anyColumn(table).id(), dice.pick(List.of(Formula.values()))))
            .sometimes(
                2, table -> new Edit.Require(table.id(), anyColumn(table).id(), dice.chance(0.5)))
            .sometimes(
                5,
                table ->
                    new Edit.AddRule(
                        table.id(),
                        new Rule(
                            ++lastId,
                            dice.pick(List.of(Rule.Kind.INDEX, Rule.Kind.UNIQUE, Rule.Kind.CHECK)),
                            anyColumn(table).id())))
            .sometimes(2, table -> new Edit.DropRule(table.id(), dice.pick(table.rules().values())))
            .sometimes(4, this::rekey)
            .always(withForeignKeys ? 8 : 0, this::reference)
            .sometimes(3, _ -> again())
            .sometimes(1, table -> new Edit.RenameTable(table.id(), "t" + ++lastId))
            .sometimes(
                1, table -> dice.chance(0.6) ? createTable() : new Edit.DropTable(table.id()));
  }

  Edit draw(Table table) {
    past.add(menu.draw(table));
    return past.getLast();
  }

  /** Production checks such an edit by a scan. */
  Edit.Retype narrow(Table table) {
    Column column =
        dice.pick(
            table.columns().values().stream()
                .filter(each -> !table.key().contains(each.id()))
                .filter(each -> each.type() == Type.INT || each.type() == Type.BIGINT)
                .toList());
    return new Edit.Retype(table.id(), column.id(), column.type(), Type.SMALLINT);
  }

  Edit dropColumn(Table table) {
    return new Edit.DropColumn(table.id(), anyColumn(table).id());
  }

  Edit createTable() {
    return new Edit.CreateTable(
        Table.of(
            ++lastId,
            Stream.generate(this::column).limit(3L + dice.below(2)).toList(),
            dice.chance(0.75) ? 2 : 1),
        dice.chance(0.2));
  }

  Edit reference(Table table) {
    return new Edit.AddRule(
        table.id(), new Rule(++lastId, Rule.Kind.REFERENCE, anyColumn(table).id()));
  }

  /** Two branches often run the same migration. */
  private Edit again() {
    return dice.pick(
        past.stream()
            .filter(edit ->
                edit.destroys() || edit instanceof Edit.Retype || edit instanceof Edit.Rekey)
            .toList());
  }

  private Column column() {
    return new Column(
        ++lastId,
        dice.pick(NUMBERS),
        dice.chance(0.4),
        dice.chance(0.5) ? Long.valueOf(dice.below(3)) : null);
  }

  private Column anyColumn(Table table) {
    return dice.pick(table.columns().values());
  }

  private Edit retype(Table table) {
    Column column = anyColumn(table);
    Unmodelled.when(column.type() == Type.TEXT, "text as a number");
    return new Edit.Retype(
        table.id(), column.id(), column.type(), dice.pick(List.of(Type.values())));
  }

  private Edit rekey(Table table) {
    var key = new LinkedHashSet<>(dice.chance(0.4) ? table.key() : table.key().subList(0, 1));
    for (int more = dice.below(3); more > 0; more--) {
      key.add(anyColumn(table).id());
    }
    return new Edit.Rekey(table.id(), List.copyOf(key));
  }
}
