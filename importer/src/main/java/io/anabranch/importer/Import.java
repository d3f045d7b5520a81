package io.anabranch.importer;

import com.google.common.base.Stopwatch;
import io.anabranch.api.ApiException;
import io.anabranch.api.ImportStatus.State;
import io.anabranch.api.Problem;
import io.anabranch.api.sql.RetryingSession;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One command's work on the import. The latest command to start owns it. */
public final class Import implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration PATIENCE_TO_FINISH = Duration.ofMinutes(2);

  /** Outlasts the commit of a very large transaction. */
  private static final Duration SILENCE = Duration.ofMinutes(30);

  /** A slot or a table that is in use, and a lack of memory or disk. */
  private static final Set<String> ALSO_PASSING = Set.of("55006", "53100", "53200");

  /**
   * How a changeover went.
   *
   * @param stillWritten whether the source's writes had not stopped
   */
  public record Ending(boolean equal, boolean stillWritten, List<Difference> differences) {}

  /** A table whose rows are not the same, though there may be as many. */
  public record Difference(String table, long sourceRows, long productionRows) {}

  private interface Work<T> {
    T run(Connection control) throws SQLException, InterruptedException;
  }

  private final RetryingSession.Login login;
  private final RetryingSession session;
  private final Ledger ledger;
  private final int shards;
  private final Consumer<String> say;
  private final Set<Report.Finding> told = new HashSet<>();
  private volatile @Nullable Slot slotInUse;
  private SourceSchema.@Nullable Pulse planned;
  private boolean mayRecopy;
  private String lastSaid = "";

  /** Takes how to reach production, its number of shards, and where to tell what happens. */
  public Import(RetryingSession.Login production, int shards, Consumer<String> say) {
    this.login =
        production.with(
            SILENCE,
            "SET TIME ZONE 'UTC'; SET application_name = 'anabranch import'; SET anabranch.loading = on; SET idle_in_transaction_session_timeout = '5min'");
    this.session = new RetryingSession(login);
    this.ledger = new Ledger(session);
    this.shards = shards;
    this.say = say;
  }

  /** Says what an import would do, and changes nothing. */
  public Report check(Source source, Choices given) throws SQLException, InterruptedException {
    Optional<Ledger.Head> head = ledger.find().filter(found -> found.state() != State.FINISHED);
    String slot = head.map(Ledger.Head::slot).orElse("anabranch_");
    try (Connection control = source.connect()) {
      List<Report.Finding> ofServer = Checks.ofServer(control, slot);
      if (!Checks.isReadable(control)) {
        return new Report(List.of(), ofServer, List.of());
      }
      SourceSchema schema = SourceSchema.read(control, slot);
      given.requireKnownTo(schema);
      Map<String, Ledger.Entry> present = head.isPresent() ? ledger.entries() : Map.of();
      Plan plan =
          plan(schema, head.map(Ledger.Head::choices).orElse(Choices.NONE).then(given), present);
      for (SourceTable table : plan.tables()) {
        Ledger.Entry entry = present.get(table.id());
        if (entry == null || !entry.isCurrentFor(table)) {
          Checks.ofRows(control, plan, table);
        }
      }
      Report report = plan.report();
      return new Report(
          report.tables(),
          Stream.concat(ofServer.stream(), report.blockers().stream()).toList(),
          report.leftOut());
    }
  }

  private Plan plan(SourceSchema schema, Choices choices, Map<String, Ledger.Entry> present)
      throws SQLException, InterruptedException {
    var plan = new Plan(schema, choices, present, shards);
    Checks.ofNames(session.call(Checks::takenNames), plan, present);
    return plan;
  }

  /** Copies and follows, through any fault that may pass, until another command takes over. */
  public void run(Source source, Choices given, boolean recopy)
      throws SQLException, InterruptedException {
    Optional<Ledger.Head> head = ledger.find();
    head.ifPresent(
        found -> slotInUse = found.state() == State.FINISHED ? null : new Slot(found.slot()));
    if (head.isPresent() && head.get().state() == State.FINISHED) {
      if (head.get().mayHaveSlot()) {
        say.accept(new Slot(head.get().slot()).abandoned());
      }
      say.accept("The import has finished. To begin another, first run: anabranch import cancel");
      return;
    }
    // One that has begun waits for its source, but a wrong address must fail at once.
    if (head.isEmpty() || recopy || !given.equals(Choices.NONE)) {
      requireNoBlockers(check(source, given));
    }
    Choices choices = head.map(Ledger.Head::choices).orElse(Choices.NONE).then(given);
    if (head.isPresent()) {
      persist(source, null, control -> requireOwnSource(source, control, head.get(), recopy));
    }
    var slot = new Slot(ledger.claim(choices, false).slot());
    slotInUse = slot;
    mayRecopy = recopy;
    try {
      persist(
          source,
          null,
          control -> {
            Round round = converge(source, control, slot, choices);
            tell("Following " + source + ".");
            round.follow(Long.MAX_VALUE, false);
            return true;
          });
    } catch (Ledger.TakenOver taken) {
      slotInUse = null;
      if (!taken.byFinish()) {
        throw takenOver();
      }
      say.accept("'anabranch import finish' has taken over.");
    }
  }

  /** Takes the rest from a source that is at rest, and frees the tables if both are equal. */
  public Ending finish(Source source, Choices given) throws SQLException, InterruptedException {
    Ledger.Head head = ledger.find().orElseThrow(Ledger::none);
    var slot = new Slot(head.slot());
    slotInUse = slot;
    Choices choices = head.choices().then(given);
    try {
      if (head.state() != State.FINISHED) {
        try (Connection control = source.connect()) {
          requireOwnSource(source, control, head, false);
          given.requireKnownTo(SourceSchema.read(control, slot.name()));
        }
        ledger.claim(choices, true);
        Ending ending =
            persist(
                source,
                PATIENCE_TO_FINISH,
                control -> changeOver(source, converge(source, control, slot, choices)));
        if (!ending.equal()) {
          return ending;
        }
        ledger.finish();
      }
    } catch (Ledger.TakenOver _) {
      throw takenOver();
    }
    persist(
        source,
        PATIENCE_TO_FINISH,
        control -> {
          slot.drop(control);
          return true;
        });
    slotInUse = null;
    ledger.noteDropped(slot);
    return new Ending(true, false, List.of());
  }

  /** Forgets the import. Its tables stay as they are, and take writes. */
  public void cancel() throws SQLException, InterruptedException {
    Ledger.Head head = ledger.find().orElseThrow(Ledger::none);
    ledger.erase();
    if (head.mayHaveSlot()) {
      say.accept(new Slot(head.slot()).abandoned());
    }
  }

  /** Returns the warning that is due if the command ended now. */
  public Optional<String> leftBehind() {
    return Optional.ofNullable(slotInUse).map(Slot::leftBehind);
  }

  private boolean requireOwnSource(
      Source source, Connection control, Ledger.Head head, boolean mayChange) throws SQLException {
    var slot = new Slot(head.slot());
    if (head.position() == 0 || slot.isOn(control)) {
      return true;
    }
    if (!mayChange) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "%s has neither the slot nor the publication %s. Give the URL with which the import began. Or, to drop its tables in production and copy this source, run: anabranch import run URL --recopy"
              .formatted(source, head.slot()));
    }
    say.accept("If the import began with another server: " + slot.abandoned());
    return true;
  }

  private Round converge(Source source, Connection control, Slot slot, Choices choices)
      throws SQLException, InterruptedException {
    ledger.settled();
    SourceSchema.Pulse pulse = SourceSchema.pulse(control);
    planned = pulse;
    SourceSchema schema = SourceSchema.read(control, slot.name());
    SourceSchema.pulse(control).requireSameSchema(pulse);
    Plan plan = plan(schema, choices, ledger.entries());
    requireNoBlockers(plan.report());
    var round = new Round(source, control, login, ledger, slot, pulse, plan, this::tell);
    round.dropOutdated(mayRecopy);
    mayRecopy = false;
    if (slot.publish(control, schema, plan)) {
      throw new Replan();
    }
    plan.report().leftOut().stream()
        .filter(told::add)
        .forEach(finding -> say.accept("Left out: " + finding + "."));
    round.copy();
    round.catchUp();
    return round;
  }

  private Ending changeOver(Source source, Round round) throws SQLException, InterruptedException {
    round.follow(round.logEnd(), false);
    tell("Comparing every table.");
    List<Comparison.Difference> found = Comparison.of(source, login, round.plan().tables());
    List<Difference> differences =
        found.stream()
            .map(each ->
                new Difference(each.table().name(), each.sourceRows(), each.productionRows()))
            .toList();
    if (found.isEmpty()) {
      tell("Setting the sequences, and adding the foreign keys.");
      round.prepareForWrites();
    }
    // In this order, a transaction is either seen open, or has committed before the log's end.
    if (round.hasOpenWrites()) {
      return new Ending(false, true, differences);
    }
    try {
      round.follow(round.logEnd(), true);
    } catch (Follower.StillWritten _) {
      return new Ending(false, true, differences);
    }
    ledger.spoil(found.stream().map(Comparison.Difference::table).toList());
    return new Ending(found.isEmpty(), false, differences);
  }

  /** Repeats work from its start after each fault that may pass, for a time or for ever. */
  private <T> T persist(Source source, @Nullable Duration patience, Work<T> work)
      throws SQLException, InterruptedException {
    var failing = Stopwatch.createUnstarted();
    while (true) {
      try (Connection control = source.connect()) {
        failing.reset();
        try {
          return work.run(control);
        } catch (SQLException e) {
          // DDL on the source, a cancel or a takeover can make a statement fail first.
          if (!isPassing(e) && planned != null) {
            ledger.settled();
            SourceSchema.pulse(control).requireSameSchema(planned);
          }
          throw e;
        }
      } catch (Replan _) {
        continue;
      } catch (SQLException e) {
        if (!isPassing(e) || (patience != null && failing.elapsed().compareTo(patience) > 0)) {
          throw e;
        }
        if (!failing.isRunning()) {
          failing.start();
        }
        tell("Trying again: " + e.getMessage());
      }
      Thread.sleep(PAUSE);
    }
  }

  private static boolean isPassing(SQLException error) {
    return RetryingSession.isPassing(error)
        || ALSO_PASSING.contains(Objects.toString(error.getSQLState()));
  }

  private void tell(String news) {
    if (!news.equals(lastSaid)) {
      lastSaid = news;
      say.accept(news);
    }
  }

  private static void requireNoBlockers(Report report) {
    if (!report.blockers().isEmpty()) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          report.blockers().stream()
              .map(finding -> "\n  " + finding)
              .collect(Collectors.joining("", "the source cannot be imported as it is:", "")));
    }
  }

  private static ApiException takenOver() {
    return new ApiException(
        Problem.Kind.REFUSED, "another command has taken this import over, or cancelled it");
  }

  @Override
  public void close() throws SQLException {
    session.close();
  }
}
