package io.anabranch.catalog.service;

import com.google.common.collect.Sets;
import io.anabranch.api.ApiException;
import io.anabranch.api.MaskList;
import io.anabranch.api.Problem.Kind;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.HistoryCourier;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.UserPublisher;
import io.anabranch.catalog.service.MaskFit.Place;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.MaskPolicy;
import io.anabranch.catalog.state.MaskPolicy.Mask;
import io.anabranch.catalog.state.Masks;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.control.SessionRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets and lists masks. A branch that has shown what a new mask hides is closed in the same write,
 * and its sessions are ended. It opens again with the switch that masks it, so the promise never
 * waits for a build, and holds where one fails.
 */
record MaskCommands(Leader leader, Nodes nodes) {
  private static final int KEY_BYTES = 32;
  private static final int NAMED_BRANCHES = 20;

  /**
   * For so long the client is told to repeat its request, which outlasts a pause or an election.
   */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  MaskList list() {
    CatalogState state = leader.term().state();
    return new MaskList(
        state.production().current().tables().stream()
            .flatMap(table ->
                table.columns().stream()
                    .flatMap(column -> view(state, new Place(table, column)).stream()))
            .toList());
  }

  private static Optional<MaskList.Mask> view(CatalogState state, Place place) {
    Table table = place.table();
    Column column = place.column();
    return state
        .masks()
        .of(table, column)
        .map(mask ->
            new MaskList.Mask(
                table.name(),
                column.name(),
                MaskList.Kind.valueOf(mask.kind().name()),
                mask.reviewed(),
                mask.hides() && table.primaryKey().columns().contains(column.id())
                    ? "it is in the key, so branches show no row of production's"
                    : column.generated() != null
                        ? "computed from masked values"
                        : brokenKey(state, place, mask.kind())));
  }

  private static @Nullable String brokenKey(CatalogState state, Place place, MaskKind kind) {
    return new MaskFit(state.production().current(), state.masks(), kind)
        .unlikeParent(place)
        .map(parent ->
            "its foreign key to %s does not hold on branches, since their masks differ"
                .formatted(parent.name()))
        .orElse(null);
  }

  MaskList.Setting set(Caller caller, MaskList.Request request) {
    if (request.table() == null || request.column() == null || request.kind() == null) {
      throw new ApiException(Kind.BAD_REQUEST, "give the table, the column and the kind");
    }
    requireUpgraded();
    CatalogState before = leader.term().state();
    if (caller.earlier(before).isEmpty()) {
      requireNoCopies(before, exposedBy(before, policyAfter(before, request)));
    }
    long setAt = caller.once(leader.term(), draft -> record(draft, caller, request));
    long order = leader.term().decide(Draft::nextOrder);
    CatalogState state = leader.term().state();
    endSessions(
        state, new SessionRequests.CheckUsers(Set.copyOf(state.branches().keySet()), order), setAt);
    List<Place> places = placesOf(state, request);
    List<String> tasks = leader.term().decide(draft -> queueSwitches(draft, caller, state, places));
    var operations = new BranchCommands(leader);
    return new MaskList.Setting(
        new MaskFit(state.production().current(), state.masks(), kindOf(request))
            .withChildren(places).stream().flatMap(place -> view(state, place).stream()).toList(),
        tasks.stream().map(task -> operations.view(leader.term().state(), task)).toList());
  }

  static void requireUpgraded() {
    if (!VersionGate.allows(7)) {
      throw Guards.refused("masks need the upgrade to be over: anabranch upgrade finish");
    }
  }

  private static List<Place> placesOf(CatalogState state, MaskList.Request request) {
    Schema schema = state.production().current();
    String name = Objects.requireNonNull(request.table());
    Place place =
        schema.tables().stream()
            .filter(table ->
                name.equals(table.name()) || name.equals(table.schemaName() + "." + table.name()))
            .flatMap(
                table -> table.visibleColumns().stream().map(column -> new Place(table, column)))
            .filter(each -> each.column().name().equals(request.column()))
            .findFirst()
            .orElseThrow(() ->
                new ApiException(
                    Kind.NOT_FOUND,
                    "production has no column %s.%s".formatted(name, request.column())));
    return new MaskFit(schema, state.masks(), kindOf(request)).columnsFor(place);
  }

  private static MaskKind kindOf(MaskList.Request request) {
    return MaskKind.valueOf(Objects.requireNonNull(request.kind()).name());
  }

  private MaskPolicy policyAfter(CatalogState state, MaskList.Request request) {
    var mask = new Mask(kindOf(request), true, false);
    return Objects.requireNonNullElseGet(
            state.maskPolicy(), () -> MaskPolicy.startingAt(state.production().current(), newKey()))
        .with(
            placesOf(state, request).stream()
                .collect(Collectors.toMap(place -> place.column().id(), _ -> mask)));
  }

  private Bytes newKey() {
    byte[] key = new byte[KEY_BYTES];
    leader.scheduler().random().nextBytes(key);
    return Bytes.wrap(key);
  }

  /** A branch that is seeding has had no client, and takes the masks as it starts. */
  private static Stream<Branch> started(CatalogState state) {
    return state.branches().values().stream()
        .filter(branch -> !branch.isUnmasked() && !branch.isForgotten())
        .filter(
            branch -> branch.phase() == Branch.Phase.LIVE || branch.phase() == Branch.Phase.PAUSED);
  }

  /** Returns the branches that may have shown what a policy hides. */
  private static List<Branch> exposedBy(CatalogState state, MaskPolicy policy) {
    Masks now = state.masks();
    var next = new Masks(policy, state.namedHistories());
    return started(state)
        .filter(branch ->
            branch.exposure() != null
                || tablesSeenBy(state, branch)
                    .anyMatch(table -> !now.sealedIn(table).containsAll(next.sealedIn(table))))
        .toList();
  }

  /** Those are its base's, and those of a rebase that is under way. */
  private static Stream<Table> tablesSeenBy(CatalogState state, Branch branch) {
    return Stream.concat(
            Stream.of(branch.definition().baseVersion()),
            state.switches().values().stream()
                .filter(change -> change.database().equals(branch.id()))
                .map(change -> Objects.requireNonNull(change.plan().anchor()).productionVersion()))
        .flatMap(version -> state.production().at(version).tables().stream());
  }

  /** An own row of any table may hold a copy. A closed branch's are refused by its switch. */
  private void requireNoCopies(CatalogState state, List<Branch> exposed) {
    List<String> written = new ArrayList<>();
    for (Branch branch : exposed) {
      if (branch.exposure() == null
          && !Sets.difference(writtenTables(branch), HistoryCourier.tablesOf(state, branch))
              .isEmpty()) {
        written.add(branch.name());
      }
    }
    if (!written.isEmpty()) {
      throw Guards.refused(
          "no mask was set, since own rows may hold the real values on branch %s; run anabranch branch reset or drop first, or merge it if it has seed rows, which a reset keeps"
              .formatted(abridged(written)));
    }
  }

  private Set<String> writtenTables(Branch branch) {
    try {
      return Summary.rowsByTable(leader.branches().askAll(new Summarize(branch.id()))).keySet();
    } catch (SqlException e) {
      if (e.state() == SqlState.INVALID_CATALOG_NAME) {
        // It has been dropped meanwhile, or is lost, and then its switch fails.
        return Set.of();
      }
      throw e;
    }
  }

  /** Returns the time, in milliseconds. */
  private long record(Draft draft, Caller caller, MaskList.Request request) {
    CatalogState state = draft.state();
    Guards.requireNoRestore(state);
    MaskPolicy policy = policyAfter(state, request);
    for (Branch branch : exposedBy(state, policy)) {
      draft.put(branch.withExposure(draft.nextOrder()));
    }
    state.branches().values().stream()
        .filter(branch -> branch.phase() == Branch.Phase.DROPPING)
        .forEach(branch -> draft.put(branch.withExposure(draft.nextOrder())));
    draft.add(new Edit.PutMasks(policy));
    // What an unapproved merge has built shows how the real values fare.
    new ProductionQueue(draft.state()).headStarts().toList().forEach(draft::cancel);
    placesOf(state, request)
        .forEach(
            place -> draft.audit(caller.name(), "mask.set", place.name(), kindOf(request).word()));
    return leader.scheduler().epochMillis();
  }

  /** Cursors and snapshots of open sessions hold real values, even once their branch is dropped. */
  private void endSessions(CatalogState state, SessionRequests.CheckUsers check, long setAt) {
    List<String> closed =
        state.restrictedBranches().stream()
            .map(state::branch)
            .filter(branch -> !branch.isUnmasked())
            .map(Branch::name)
            .sorted()
            .toList();
    boolean published = UserPublisher.forBranches(leader).publish(state);
    List<String> silent = new ArrayList<>(published ? List.of() : List.of("a branch shard"));
    nodes
        .askBranchGateways(check)
        .forEach((gateway, version) -> {
          if (version.orElse(0L) < state.usersVersion()) {
            silent.add(gateway.name());
          }
        });
    if (!silent.isEmpty() && !closed.isEmpty()) {
      boolean early = leader.scheduler().epochMillis() - setAt < SILENCE.toMillis();
      throw new ApiException(
          early ? Kind.UNAVAILABLE : Kind.REFUSED,
          "the mask is set, but %s does not answer, so sessions on branch %s may still read the real values. No developer can connect there until this command is run again"
              .formatted(String.join(" and ", silent), abridged(closed)));
    }
  }

  /**
   * Queues them, and returns their tasks.
   *
   * @param ended the state whose closed branches have no session left
   */
  private static List<String> queueSwitches(
      Draft draft, Caller caller, CatalogState ended, List<Place> places) {
    List<String> tasks = new ArrayList<>();
    for (Branch branch : started(ended).toList()) {
      String id = caller.taskId() + "." + branch.id().value();
      if (draft.state().knowsTask(id)) {
        tasks.add(id);
      } else if (started(draft.state()).anyMatch(now -> now.id().equals(branch.id()))
          && (branch.exposure() != null || showsAny(ended, branch, places))) {
        Guards.enqueue(
            draft, new Task(id, branch, caller.name(), new Task.Remask(branch.exposure())));
        tasks.add(id);
      }
    }
    return tasks;
  }

  private static boolean showsAny(CatalogState state, Branch branch, List<Place> places) {
    return tablesSeenBy(state, branch)
        .anyMatch(table ->
            places.stream().anyMatch(place -> table.findColumn(place.column().id()).isPresent()));
  }

  private static String abridged(List<String> names) {
    return names.stream().limit(NAMED_BRANCHES).collect(Collectors.joining(", "))
        + (names.size() > NAMED_BRANCHES
            ? " and " + (names.size() - NAMED_BRANCHES) + " more"
            : "");
  }
}
