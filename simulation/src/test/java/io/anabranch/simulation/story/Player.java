package io.anabranch.simulation.story;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.model.row.Sharding;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Client;
import io.anabranch.simulation.cluster.Cluster;
import io.anabranch.simulation.cluster.Machine;
import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Answer;
import io.anabranch.simulation.story.model.Command;
import io.anabranch.simulation.story.model.History;
import io.anabranch.simulation.story.model.Outcome;
import io.anabranch.simulation.story.model.Past;
import io.anabranch.simulation.story.model.Races;
import io.anabranch.simulation.story.model.State;
import io.anabranch.simulation.story.model.Step;
import io.anabranch.simulation.story.model.Type;
import io.anabranch.simulation.story.model.Waiting;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plays a story on a new cluster, and writes down what happens. */
final class Player {
  /** Also covers how far the catalog's clock may be from the director's. */
  private static final Duration UNTIL_A_MOMENT = Duration.ofSeconds(8);

  private static final Duration LONGEST_STEP = Duration.ofSeconds(90);
  private static final Duration MOVE_POLL = Duration.ofMillis(500);

  /** The events that took place, a line for each answer, and what went wrong. */
  record Performance(List<Event> events, List<String> lines, Optional<Throwable> failure) {}

  private final World world;
  private final Cluster cluster;
  private final SimulatedProcess director;
  private final Performance record;
  private final Judge judge = new Judge();
  private final List<Past> pasts = new ArrayList<>();
  private final History history = new History(Player::shardOf);
  private final Sessions sessions;
  private final Operator operator;
  private final Saboteur saboteur;
  private final Client client;
  private final Reader reader;
  private BiConsumer<Machine, String> atFailpoint = (_, _) -> {};
  private boolean writeWaits;
  private CompletableFuture<Boolean> moved = CompletableFuture.completedFuture(true);

  private Player(World world, Cluster cluster, SimulatedProcess director, Performance record) {
    this.world = world;
    this.cluster = cluster;
    this.director = director;
    this.record = record;
    client = new Client(world, cluster, director);
    reader = new Reader(world, cluster, client, director);
    sessions = new Sessions(cluster, client, director);
    operator = new Operator(world, client);
    saboteur = new Saboteur(world, cluster);
    cluster.machines().forEach(machine -> machine.onFailpoint(this::reached));
  }

  private static int shardOf(Type type, @Nullable Long value, int shards) {
    return type == Type.TEXT
        ? Sharding.shardOf(io.anabranch.model.type.Type.TEXT, String.valueOf(value), shards)
        : Sharding.shardOf(io.anabranch.model.type.Type.BIGINT, value, shards);
  }

  private void reached(Machine machine, String failpoint) {
    if (failpoint.equals("feed.shedding")) {
      world.count("shed");
    }
    atFailpoint.accept(machine, failpoint);
  }

  static Performance perform(World world, boolean moves, Consumer<Player> story) {
    var record = new Performance(new ArrayList<>(), new ArrayList<>(), Optional.empty());
    var retention = new LogRetention(1 << 30, Duration.ofDays(1));
    try (var cluster =
        moves
            ? Cluster.moving(world, retention, 3, Duration.ofMinutes(10))
            : Cluster.sometimesShedding(world, retention)) {
      // A merge can be reverted for longer, so the model needs no clock.
      world.run(
          Duration.ofMinutes(25),
          director -> story.accept(new Player(world, cluster, director, record)));
      return record;
    } catch (RuntimeException | AssertionError e) {
      return new Performance(record.events, record.lines, Optional.of(e));
    }
  }

  State state() {
    return judge.likeliest();
  }

  List<String> nodes() {
    return cluster.machines().stream().map(machine -> machine.id.name()).toList();
  }

  List<String> shardNodes() {
    return cluster.shardNodes().stream().map(machine -> machine.id.name()).toList();
  }

  /** Returns whether the event took place. One that the model cannot judge is left out. */
  boolean play(Event event) {
    record.events.add(event);
    var ended = new AtomicBoolean();
    world.after(LONGEST_STEP, () -> world.check(ended.get(), "each step ends", event));
    boolean played =
        switch (event) {
          case Event.Take take -> take(take.step());
          case Event.Race race -> race(race);
          case Event.Wait wait -> waitThrough(wait);
          case Event.Remember remember -> remember(remember);
          case Event.Revisit revisit -> revisit(revisit);
          case Event.Move move -> {
            move(move);
            yield true;
          }
          case Event.AddReader _ -> {
            reader.add();
            yield true;
          }
          case Event.Trespass trespass -> {
            note("meanwhile, every " + trespass.gapMillis() + " ms: " + trespass.change());
            reader.start(trespass);
            yield true;
          }
          case Event.Sleep sleep -> {
            note("wait " + sleep.millis() + " ms");
            director.sleep(Duration.ofMillis(sleep.millis()));
            yield true;
          }
          case Event.Fault fault -> {
            strike(fault, null);
            yield true;
          }
        };
    ended.set(true);
    if (!played) {
      record.events.removeLast();
    }
    return played;
  }

  /** A move hands the lead over, so it disturbs as that does. The plan may touch either cluster. */
  private void move(Event.Move move) {
    director.await(moved);
    note("drain " + move.node());
    client.drain(cluster.machines().get(nodes().indexOf(move.node())));
    moved =
        director.spawn(
            "mover",
            () -> {
              do {
                saboteur.disturb(NodeKind.PRODUCTION_SHARD, MOVE_POLL);
                saboteur.disturb(NodeKind.BRANCH_SHARD, MOVE_POLL);
                director.sleep(MOVE_POLL);
              } while (operator.isMoving());
              return true;
            });
    director.sleep(Duration.ofMillis(1));
  }

  private boolean remember(Event.Remember remember) {
    if (!judge.isSure()) {
      return false;
    }
    director.await(moved);
    director.sleep(saboteur.untilCalm().plus(UNTIL_A_MOMENT));
    pasts.addFirst(
        Past.of(Instant.ofEpochMilli(director.epochMillis()), state(), remember.audit()));
    note("it is " + pasts.getFirst().time());
    director.sleep(UNTIL_A_MOMENT);
    return true;
  }

  private boolean revisit(Event.Revisit revisit) {
    if (pasts.isEmpty() || !judge.isSure()) {
      return false;
    }
    Past past = pasts.get(revisit.timesBack() % pasts.size());
    Judge.Plan plan = prepare(List.of(past.creation()), revisit.fault() != null).orElseThrow();
    List<Answer> answers =
        revisit.fault() == null
            ? List.of(act(plan.actions().getFirst()))
            : race(new Event.Race(past.creation(), revisit.cue(), revisit.fault()), plan.actions());
    conclude(plan, answers);
    world.count("past " + answers.getFirst());
    if (revisit.move() != null) {
      move(revisit.move());
      director.await(moved);
    }
    // A branch that was refused is dropped in the background.
    director.sleep(saboteur.untilCalm().plusSeconds(1));
    if (answers.contains(Answer.Plain.DONE)) {
      world.count(past.mayLack().isEmpty() ? "whole past" : "past across a loss");
      past.visit().forEach(this::take);
    }
    return true;
  }

  private void strike(Event.Fault fault, @Nullable Machine cued) {
    Machine victim =
        fault.node() == null ? cued : cluster.machines().get(nodes().indexOf(fault.node()));
    note("fault: " + fault.kind() + " " + victim.id.name() + ", " + fault.millis() + " ms");
    saboteur.strike(fault, victim);
  }

  private Optional<Judge.Plan> prepare(List<Step> steps, boolean faultIsDue) {
    sessions.takeLost().forEach(lost -> judge.update(state -> state.disconnected(lost)));
    var shaken = new TreeSet<>(state().databases());
    shaken.removeIf(database -> !faultIsDue && !saboteur.disturbs(database));
    judge.update(state -> state.shaking(shaken));
    Optional<Judge.Plan> plan = judge.plan(steps);
    // A branch that is fed in one of several states may be held in the true one.
    Consumer<String> await = judge.isSure() ? operator::awaitFeed : operator::settle;
    plan.ifPresent(each -> each.reads().forEach(await));
    return plan;
  }

  private boolean take(Step step) {
    Optional<Judge.Plan> planned = prepare(List.of(step), false);
    planned.ifPresent(plan -> conclude(plan, List.of(act(plan.actions().getFirst()))));
    return planned.isPresent();
  }

  private boolean race(Event.Race race) {
    Optional<Judge.Plan> planned =
        race.rival() instanceof Event.Take rival
            ? prepare(List.of(race.step(), rival.step()), false)
                .filter(_ -> Races.haveAnOrder(race.step(), rival.step(), state()))
            : prepare(List.of(race.step()), true);
    if (cluster.sheds() && planned.isPresent() && race.rival() instanceof Event.Take rival) {
      for (Step first : List.of(race.step(), rival.step())) {
        judge
            .states()
            .forEach(
                state -> history.pass(first.outcomes(state).stream().map(Outcome::state).toList()));
      }
    }
    planned.ifPresent(plan -> conclude(plan, race(race, plan.actions())));
    return planned.isPresent();
  }

  /** If the cue never comes, a fault is left out, and a rival step comes afterwards. */
  private List<Answer> race(Event.Race race, List<Action> actions) {
    var cue = new CompletableFuture<Boolean>();
    var reached = new HashSet<String>();
    atFailpoint =
        (machine, name) -> {
          if (reached.add(name) && reached.size() == race.cue()) {
            note("during the next step, as " + machine.id.name() + " reaches " + name + ":");
            world.count("race");
            cue.complete(true);
            if (race.rival() instanceof Event.Fault fault) {
              strike(fault, machine);
            }
          }
        };
    var rivals =
        actions.stream()
            .skip(1)
            .map(action ->
                director.spawn(
                    "rival",
                    () -> {
                      director.await(cue);
                      return act(action);
                    }))
            .toList();
    if (race.cue() == 0) {
      note("at once:");
      cue.complete(true);
    }
    var answers = new ArrayList<>(List.of(act(actions.getFirst())));
    atFailpoint = (_, _) -> {};
    cue.complete(true);
    rivals.forEach(rival -> answers.add(director.await(rival)));
    return answers;
  }

  private boolean waitThrough(Event.Wait wait) {
    Optional<Step> meanwhile =
        wait.meanwhile() instanceof Event.Take take ? Optional.of(take.step()) : Optional.empty();
    Optional<Judge.Plan> planned =
        prepare(List.of(new Waiting.Start(wait.write(), meanwhile, wait.release())), false);
    if (planned.isEmpty() || !judge.isSure()) {
      return false;
    }
    Action write = planned.get().actions().getFirst();
    note("begins to wait: " + write);
    var answer = director.spawn("waiter", () -> act(write));
    director.sleep(Duration.ofSeconds(1));
    conclude(planned.get(), List.of(answer.getNow(Waiting.WAITS)));
    world.count("wait");
    State start = state();
    meanwhile.ifPresent(this::take);
    if (wait.meanwhile() instanceof Event.Fault fault) {
      strike(fault, null);
    }
    State middle = state();
    wait.write().reads(middle).ifPresent(operator::awaitFeed);
    writeWaits = true;
    take(wait.release());
    Answer last = director.await(answer);
    writeWaits = false;
    var end = new Waiting.End(wait.write(), start, middle);
    conclude(prepare(List.of(end), meanwhile.isEmpty()).orElseThrow(), List.of(last));
    return true;
  }

  private Answer act(Action action) {
    Reply reply =
        switch (action) {
          case Action.Sql sql -> sessions.send(sql);
          case Action.Command command -> operator.give(command);
          case Action.CreateAt create -> operator.create(create);
        };
    note(action + "  => " + reply);
    if (reply.toString().contains("cannot show table")) {
      world.count("missing table");
    }
    if (action instanceof Action.Command command) {
      world.count(command.verb() + " " + reply.answer());
      if (command.verb() == Action.Verb.DROP && reply.answer() == Answer.Plain.DONE) {
        sessions.closeAllOf(command.branch());
      }
    } else {
      world.count(reply.answer() instanceof Answer.Failed failed ? failed.state() : "statement");
    }
    return reply.answer();
  }

  private void conclude(Judge.Plan plan, List<Answer> answers) {
    State before = state();
    judge.judge(plan, answers);
    pasts.replaceAll(past -> past.before(state()));
    if (answers.contains(Answer.Plain.UNKNOWN)) {
      // What the statement set going must have ended, one way or the other.
      director.sleep(Saboteur.AFTERMATH);
    }
    if (cluster.sheds()) {
      noteProduction();
    }
    // Whether a branch is rebased by itself is decided after the command has returned.
    for (String name : Races.unsettled(before, state())) {
      take(new Command(Action.Verb.SETTLE, name));
      if (cluster.sheds() && History.stopped(name, before, state())) {
        locate(name);
      }
    }
  }

  private void noteProduction() {
    if (writeWaits) {
      history.pass(judge.states());
    } else if (!history.endsWith(judge.states())) {
      history.reach(operator.productionsPositions(), judge.states());
    }
  }

  /** The branch may have been shed when a merge stopped it, so its rows are judged by its P. */
  private void locate(String name) {
    List<Long> positions = operator.positions(name);
    String fact = name + " stands at " + positions;
    note(fact);
    if (history.isBehind(positions)) {
      world.count("stopped behind");
    }
    judge.learn(fact, state -> history.place(name, positions, state));
  }

  private void note(String line) {
    record.lines.add(line);
    world.trace(() -> "story: " + line);
  }
}
