package io.anabranch.simulation.story;

import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Answer;
import io.anabranch.simulation.story.model.Command;
import io.anabranch.simulation.story.model.Connection;
import io.anabranch.simulation.story.model.Control;
import io.anabranch.simulation.story.model.Copy;
import io.anabranch.simulation.story.model.Cursors;
import io.anabranch.simulation.story.model.Ddl;
import io.anabranch.simulation.story.model.Dml;
import io.anabranch.simulation.story.model.Edit;
import io.anabranch.simulation.story.model.Filter;
import io.anabranch.simulation.story.model.Prepared;
import io.anabranch.simulation.story.model.Query;
import io.anabranch.simulation.story.model.Reset;
import io.anabranch.simulation.story.model.State;
import io.anabranch.simulation.story.model.Step;
import io.anabranch.simulation.story.model.Table;
import io.anabranch.simulation.story.model.Unmodelled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a story up as it is played. A new kind of step joins by a line in one of its menus. */
final class Author {
  private static final int EVENTS = Integer.getInteger("events", 150);
  private static final List<String> BRANCHES = List.of("a", "b", "c");
  private static final int CONNECTIONS = 2;
  private static final int ROUNDS = 2;

  /** It has no transaction, and so can always run DDL and see what is committed. */
  private static final int SPARE_CONNECTION = CONNECTIONS;

  private final Dice dice;
  private final Player player;
  private final Edits edits;
  private final Statements statements;
  private final List<String> branches;
  private final Dice.Menu<Connection, Step> clients;
  private final Dice.Menu<String, Step> commands;
  private final double faults;
  private final double races;
  private final double waits;
  private final boolean withForeignKeys;
  private final boolean looksBack;

  Author(Dice dice, Player player, boolean withForeignKeys, boolean looksBack) {
    this.looksBack = looksBack;
    this.withForeignKeys = withForeignKeys;
    this.dice = dice;
    this.player = player;
    edits = new Edits(dice, withForeignKeys);
    statements = new Statements(dice);
    branches = BRANCHES.subList(0, 2 + dice.below(2));
    faults = dice.pick(List.of(0.0, 0.0, 0.01, 0.04));
    races = dice.pick(List.of(0.0, 0.1, 0.3));
    waits = dice.pick(List.of(0.0, 0.1, 0.5));
    clients =
        dice.new Menu<Connection, Step>()
            .always(10, on -> new Query(on, statements.write(table(on))))
            .always(5, on -> new Query(on, statements.select(table(on))))
            .sometimes(1, on -> new Copy(on, statements.insert(table(on), false)))
            .sometimes(4, on -> new Control(on, Control.Kind.BEGIN))
            .sometimes(
                1,
                on ->
                    new Control(
                        on, dice.chance(0.3) ? Control.Kind.BEGIN_REPEATABLE : Control.Kind.BEGIN))
            .always(
                dice.pick(List.of(2, 5)),
                on ->
                    new Control(on, dice.chance(0.9) ? Control.Kind.COMMIT : Control.Kind.ROLLBACK))
            .sometimes(
                3,
                on ->
                    new Control(
                        on, dice.chance(0.4) ? Control.Kind.SAVEPOINT : Control.Kind.ROLLBACK_TO))
            .sometimes(
                8,
                on ->
                    dice.chance(0.2)
                        ? new Cursors.Open(on, statements.cursor(table(on)))
                        : new Cursors.Fetch(on))
            .sometimes(3, on -> dice.chance(0.2) ? prepare(on) : new Prepared.Execute(on));
    commands =
        dice.new Menu<String, Step>()
            .always(12, this::ddl)
            .always(10, oneOf(Action.Verb.CREATE))
            .always(
                8,
                oneOf(
                    Action.Verb.MERGE,
                    Action.Verb.MERGE,
                    Action.Verb.MERGE,
                    Action.Verb.MERGE_POSTPONED))
            .always(9, oneOf(Action.Verb.APPLY, Action.Verb.APPLY, Action.Verb.CANCEL))
            .always(2, oneOf(Action.Verb.REBASE))
            .always(1, oneOf(Action.Verb.DROP, Action.Verb.VERIFY))
            .sometimes(3, oneOf(Action.Verb.MISFITS))
            .sometimes(2, oneOf(Action.Verb.REQUEST))
            .sometimes(1, oneOf(Action.Verb.REBASE))
            .sometimes(1, oneOf(Action.Verb.RESET))
            .sometimes(1, name -> new Reset(name, table(new Connection(name, 0)).id()))
            .sometimes(3, oneOf(Action.Verb.PAUSE, Action.Verb.RESUME, Action.Verb.RESUME))
            .sometimes(
                4,
                oneOf(
                    Action.Verb.REVERT,
                    Action.Verb.REVERT,
                    Action.Verb.REVERT_DISCARDING,
                    Action.Verb.FINISH))
            .sometimes(1, name -> ddl(dice.chance(0.3) ? Connection.PRODUCTION : name));
  }

  void tell() {
    createTables(1 + dice.below(2));
    playEvents(EVENTS);
    audit();
  }

  /** Plays rounds in which the same things meet, with random events between them. */
  void tellWithMoves() {
    createTables(3);
    player.play(new Event.AddReader());
    for (int round = 0; round < ROUNDS; round++) {
      narrowAndLookBack(branches.get(round));
      for (int events = 0; events < EVENTS / 15; events++) {
        trespass();
        playEvents(1);
      }
    }
    audit();
  }

  /**
   * Merges a narrower column, perhaps past a misfit, and another table's loss of a column. Looks at
   * the time before that, and perhaps reverts. Replicas move and nodes fail at each stage.
   */
  private void narrowAndLookBack(String name) {
    var production = new Connection(Connection.PRODUCTION, SPARE_CONNECTION);
    var branch = new Connection(name, SPARE_CONNECTION);
    // A move may wait for an older snapshot, and the story waits for moves.
    List.copyOf(player.state().open().keySet())
        .forEach(on -> take(new Control(on, Control.Kind.ROLLBACK)));
    player.play(remember());
    take(new Command(Action.Verb.DROP, name));
    take(new Command(Action.Verb.CREATE, name));
    List<Table> tables = List.copyOf(tables(production));
    var narrowed = new ArrayList<Edit.Retype>();
    for (Table table : tables) {
      try {
        if (narrowed.isEmpty() || dice.chance(0.3)) {
          narrowed.add(edits.narrow(table));
          take(new Ddl(branch, narrowed.getLast()));
          if (dice.chance(0.5)) {
            take(new Query(production, statements.enlarge(table, narrowed.getLast().column())));
          }
        } else if (dice.chance(0.7)) {
          take(new Ddl(branch, edits.dropColumn(table)));
        }
      } catch (Unmodelled e) {
        // It has no column to narrow.
      }
      take(new Query(production, statements.write(table)));
    }
    player.play(move());
    strain(new Command(Action.Verb.MERGE, name));
    for (Edit.Retype edit : narrowed) {
      tables(production).stream()
          .filter(table -> table.id() == edit.table())
          .filter(table -> table.columns().containsKey(edit.column()))
          .filter(table -> table.columns().get(edit.column()).type() == edit.from())
          .forEach(table -> take(new Query(production, statements.mend(table, edit.column()))));
    }
    strain(new Command(Action.Verb.APPLY, name));
    for (Table table : tables(production)) {
      take(new Query(production, statements.write(table)));
      take(new Query(Reader.connection(0), new Dml.Select(Filter.all(table.id()), false)));
    }
    trespass();
    player.play(
        new Event.Revisit(0, 1 + dice.below(8), dice.chance(0.5) ? fault(null) : null, move()));
    if (dice.chance(0.7)) {
      player.play(move());
      strain(new Command(Action.Verb.REVERT, name));
    }
  }

  /** Takes a step while the reader tries a change, and most often under a fault. */
  private void strain(Step step) {
    trespass();
    player.play(
        dice.chance(0.7)
            ? new Event.Race(step, 1 + dice.below(12), fault(null))
            : new Event.Take(step));
  }

  private Event.Move move() {
    return new Event.Move(dice.pick(player.shardNodes()));
  }

  private void trespass() {
    Connection on = Reader.connection(1 + dice.below(2));
    try {
      Table table = table(on);
      Step change =
          switch (dice.below(7)) {
            case 0 -> new Ddl(on, edits.createTable());
            case 1 -> new Ddl(on, edits.draw(table));
            case 2 -> new Copy(on, statements.insert(table, false));
            case 3 -> new Query(on, new Dml.Select(Filter.all(table.id()), true));
            case 4 -> new Prepared.Prepare(on, statements.write(table));
            default -> new Query(on, statements.write(table));
          };
      player.play(
          new Event.Trespass((Action.Sql) change.action(player.state()), 5 << dice.below(6)));
    } catch (Unmodelled e) {
      // The last one goes on.
    }
  }

  private void createTables(int count) {
    var production = new Connection(Connection.PRODUCTION, SPARE_CONNECTION);
    for (int tables = count; tables > 0; tables--) {
      take(new Ddl(production, edits.createTable()));
    }
    for (Table table : tables(production)) {
      if (withForeignKeys && dice.chance(0.5)) {
        take(new Ddl(production, edits.reference(table)));
      }
      take(
          new Query(
              production, withForeignKeys ? statements.fillWhole(table) : statements.fill(table)));
    }
  }

  private void playEvents(int count) {
    for (int played = 0; played < count; ) {
      played += playAnEvent() ? 1 : 0;
    }
  }

  private void audit() {
    for (String database : player.state().databases()) {
      var auditor = new Connection(database, SPARE_CONNECTION);
      tables(auditor)
          .forEach(
              table -> statements.audit(table).forEach(select -> take(new Query(auditor, select))));
      take(new Command(Action.Verb.VERIFY, database));
    }
  }

  private void take(Step step) {
    player.play(new Event.Take(step));
  }

  private boolean playAnEvent() {
    if (looksBack && dice.chance(0.04)) {
      return player.play(lookBack());
    }
    if (dice.chance(0.002)) {
      return player.play(new Event.Sleep(millis()));
    }
    if (dice.chance(waits) && IntStream.range(0, 20).anyMatch(_ -> playAWait())) {
      return true;
    }
    boolean command = dice.chance(0.4);
    return draw(command).filter(step -> play(step, dice.below(command ? 12 : 3))).isPresent();
  }

  private Event lookBack() {
    if (dice.chance(0.7)) {
      return new Event.Revisit(
          dice.below(3), 1 + dice.below(8), dice.chance(faults * 10) ? fault(null) : null, null);
    }
    return remember();
  }

  private Event remember() {
    var on = new Connection(Connection.PRODUCTION, SPARE_CONNECTION);
    return new Event.Remember(
        tables(on).stream()
            .flatMap(table -> statements.audit(table).stream())
            .map(select -> new Query(on, select))
            .toList());
  }

  private boolean playAWait() {
    try {
      Connection holder = dice.pick(player.state().open().keySet());
      var on = new Connection(holder.database(), (holder.number() + 1) % CONNECTIONS);
      var write = new Query(on, statements.write(table(on)));
      var release =
          new Control(holder, dice.chance(0.8) ? Control.Kind.COMMIT : Control.Kind.ROLLBACK);
      Optional<Event> meanwhile =
          dice.chance(faults * 3)
              ? Optional.of(fault(dice.pick(player.nodes())))
              : draw(true).map(Event.Take::new);
      return meanwhile.isPresent() && player.play(new Event.Wait(write, meanwhile.get(), release));
    } catch (Unmodelled e) {
      return false;
    }
  }

  private boolean play(Step step, int cue) {
    if (dice.chance(faults)) {
      return player.play(
          dice.chance(0.3)
              ? fault(dice.pick(player.nodes()))
              : new Event.Race(step, 1 + cue, fault(null)));
    }
    for (int tries = dice.chance(races) ? 5 : 0; tries > 0; tries--) {
      if (draw(dice.chance(0.3))
          .filter(rival -> player.play(new Event.Race(step, cue, new Event.Take(rival))))
          .isPresent()) {
        return true;
      }
    }
    return player.play(new Event.Take(step));
  }

  private Optional<Step> draw(boolean command) {
    try {
      return Optional.of(command ? commands.draw(dice.pick(branches)) : clients.draw(connection()))
          .filter(step -> changesOrShowsSomething(step) || dice.chance(0.2));
    } catch (Unmodelled e) {
      return Optional.empty();
    }
  }

  private boolean changesOrShowsSomething(Step step) {
    State state = player.state();
    step.action(state);
    return step.outcomes(state).stream()
        .anyMatch(
            outcome -> outcome.answer() instanceof Answer.Rows || !outcome.state().equals(state));
  }

  private Event.Fault fault(@Nullable String node) {
    return new Event.Fault(dice.pick(List.of(Event.Fault.Kind.values())), node, millis());
  }

  private int millis() {
    return 30 << dice.below(8);
  }

  /** One with an open transaction is likelier to go on. */
  private Connection connection() {
    Set<Connection> busy = player.state().open().keySet();
    return !busy.isEmpty() && dice.chance(0.3)
        ? dice.pick(busy)
        : new Connection(
            dice.chance(0.2) ? Connection.PRODUCTION : dice.pick(player.state().databases()),
            dice.below(CONNECTIONS));
  }

  private Function<String, Step> oneOf(Action.Verb... verbs) {
    return name -> new Command(dice.pick(List.of(verbs)), name);
  }

  private Step prepare(Connection on) {
    return new Prepared.Prepare(
        on, dice.chance(0.5) ? statements.select(table(on)) : statements.write(table(on)));
  }

  private Step ddl(String database) {
    var on = new Connection(database, SPARE_CONNECTION);
    return new Ddl(on, tables(on).isEmpty() ? edits.createTable() : edits.draw(table(on)));
  }

  private Collection<Table> tables(Connection connection) {
    return player.state().schema(connection.database()).tables().values();
  }

  private Table table(Connection connection) {
    return dice.pick(tables(connection));
  }
}
