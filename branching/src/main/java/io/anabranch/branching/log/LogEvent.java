package io.anabranch.branching.log;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import java.util.List;

/** What one position of a shard's change log records. */
public sealed interface LogEvent {
  /** One transaction's changes on this shard. */
  record Commit(List<RowChange> changes) implements LogEvent {}

  /** This shard's place in a cut. */
  record Marker(long cutId) implements LogEvent {}

  /** Production began to build shadows, so mirrors build alongside. */
  record BuildStarted(SchemaChange change) implements LogEvent {}

  /** Production gave up the build. */
  record BuildCancelled() implements LogEvent {}

  /** The build became production's schema. */
  record Swapped() implements LogEvent {}
}
