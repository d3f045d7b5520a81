package io.anabranch.catalog.state;

import io.anabranch.api.AuditLog;
import io.anabranch.base.WireTag;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.HistoryId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One change to the catalog. The leader decides; replicas only replay these. */
public sealed interface Edit {
  /** The edits of one log entry. */
  record Batch(List<Edit> edits) {}

  /** Raises the counter. */
  @WireTag(0xaf68f8)
  record Count(long lastNumber) implements Edit {}

  /** Gives the counts from here on the id of a new leader's history. */
  @WireTag(0x41d7a4)
  record BeginHistory(HistoryId id) implements Edit {}

  /** Records a switch of production. */
  @WireTag(0xae09b1)
  record ChangeProduction(SchemaChange change) implements Edit {}

  /**
   * Gives up production's history for a schema that its shards have. Only logs of 0.3.0 hold it.
   */
  @WireTag(0x7e4a15)
  record ReplaceProduction(Schema schema) implements Edit {}

  /** Takes back changes since a version that were forgotten, for a branch that is based there. */
  @WireTag(0xbac048)
  record RecallProduction(long version, List<SchemaChange> since) implements Edit {}

  /** Adds or replaces a branch. */
  @WireTag(0x9771ae)
  record PutBranch(Branch branch) implements Edit {}

  /** Forgets a branch. */
  @WireTag(0x4697b0)
  record RemoveBranch(DatabaseId id) implements Edit {}

  /** Adds or replaces a merge. */
  @WireTag(0xf36821)
  record PutMerge(Merge merge) implements Edit {}

  /** Adds a task at the end of its queue, or replaces it in place. */
  @WireTag(0x769a7d)
  record PutTask(Task task) implements Edit {}

  /** Takes a task off its queue, with its switch, and remembers how it ended. */
  @WireTag(0x840717)
  record EndTask(Task.Result result) implements Edit {}

  /** Adds or replaces a task's switch. Without an id, the task is the first of its queue. */
  @WireTag(0xeb3c5f)
  record PutSwitch(Switch change, @Nullable String taskId) implements Edit {}

  /** Does nothing. Older logs have it just before the end of the switch's task. */
  @WireTag(0x5d1b51)
  record RemoveSwitch(DatabaseId database) implements Edit {}

  /** Adds or replaces the chance to revert a merge. */
  @WireTag(0x7e4a11)
  record PutWindow(RevertWindow window) implements Edit {}

  /** Forgets the chance to revert a merge. */
  @WireTag(0x7e4a12)
  record RemoveWindow(long mergeId) implements Edit {}

  /** Adds or replaces a user. */
  @WireTag(0xf81b76)
  record PutUser(User user) implements Edit {}

  /** Forgets a user. */
  @WireTag(0xc9115c)
  record RemoveUser(String name) implements Edit {}

  /** Gives the same users a higher version, so that they replace a list that shards hold. */
  @WireTag(0x7e4a16)
  record RenumberUsers(long version) implements Edit {}

  /** Remembers that a request has had its effect. */
  @WireTag(0x7e4a13)
  record PutReceipt(Receipt receipt) implements Edit {}

  /** Bars the copies of a request that were sent before this attempt. */
  @WireTag(0x7e4a14)
  record PutAttempt(String request, int attempt) implements Edit {}

  /** Takes an upgrade a step on. */
  @WireTag(0x5c41e0)
  record RaiseVersion(VersionGate.Level level) implements Edit {}

  /** Replaces what is known of backups. */
  @WireTag(0xbac030)
  record PutBackups(BackupState backups) implements Edit {}

  /** Takes a backup's schema and records, and its users beside those that have other names. */
  @WireTag(0xbac031)
  record TakeRecords(Schema schema, SavedRecords records) implements Edit {}

  /** Replaces the layout. */
  @WireTag(0x5c41e1)
  record PutLayout(ClusterLayout layout) implements Edit {}

  /** Replaces the counts of how long shard nodes have been silent. */
  @WireTag(0x5c41e2)
  record PutSilences(Map<NodeId, Duration> silences) implements Edit {}

  /** Replaces the masks. From version 7. */
  @WireTag(0x3a5c10)
  record PutMasks(MaskPolicy policy) implements Edit {}

  /** Adds to the audit log. */
  @WireTag(0x29a7f4)
  record Audit(AuditLog.Entry entry) implements Edit {}
}
