package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.ImportStatus;
import io.anabranch.api.ImportStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ImportedTables;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The catalog's small part in an import, whose command keeps all its state in production. */
final class ImportCommands {
  /** A command that follows its source commits at least once a second. */
  private static final long USUAL_SILENCE_MILLIS = 2_000;

  private static final ImportStatus NONE = new ImportStatus(State.NONE, 0, 0);

  private final Leader leader;

  ImportCommands(Leader leader) {
    this.leader = leader;
  }

  ImportStatus status() {
    if (!VersionGate.allows(7)) {
      return NONE;
    }
    var read =
        new HistoryRequests.ReadHistory(DatabaseId.PRODUCTION, Set.of(ImportedTables.LEDGER));
    return leader.production().ask(0, read).parts().stream()
        .flatMap(part ->
            Stream.ofNullable(part.rows())
                .flatMap(List::stream)
                .map(row -> {
                  Table table = part.table();
                  var codec = new RowCodec(table.layout());
                  return status(name ->
                      Objects.requireNonNull(
                          codec.get(row, table.position(table.column(name).id()))));
                }))
        .findAny()
        .orElse(NONE);
  }

  private ImportStatus status(Function<String, Object> row) {
    State state = State.valueOf((String) row.apply("state"));
    long updated = (Long) row.apply("updated_ms");
    long silence = leader.term().now().toEpochMilli() - updated;
    boolean fallsBehind = state != State.FINISHED && updated != 0 && silence > USUAL_SILENCE_MILLIS;
    return new ImportStatus(
        state,
        (Long) row.apply("rows_copied"),
        (Long) row.apply("lag_ms") + (fallsBehind ? silence : 0));
  }

  Messages.Empty announce(Caller caller, ImportStatus.Announcement request) {
    if (request.step() == null || request.source() == null) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, "give the step and the source");
    }
    // An earlier release's gateway would let anybody write the imported tables.
    if (!VersionGate.allows(7)) {
      throw Guards.refused("an import needs the upgrade to be over: anabranch upgrade finish");
    }
    caller.once(
        leader.term(),
        draft -> {
          String action = "import." + request.step().name().toLowerCase(Locale.ROOT);
          draft.audit(caller.name(), action, "production", request.source());
          return 0;
        });
    return new Messages.Empty();
  }
}
