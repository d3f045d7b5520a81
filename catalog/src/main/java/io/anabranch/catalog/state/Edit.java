package io.anabranch.catalog.state;

import io.anabranch.api.AuditLog;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.DatabaseId;
import java.util.List;

/** One change to the catalog. The leader decides; replicas only replay these. */
public sealed interface Edit {
  /** The edits of one log entry. */
  record Batch(List<Edit> edits) {}

  /** Raises the counter. */
  record Count(long lastNumber) implements Edit {}

  /** Records a switch of production. */
  record ChangeProduction(SchemaChange change) implements Edit {}

  /** Adds or replaces a branch. */
  record PutBranch(Branch branch) implements Edit {}

  /** Forgets a branch. */
  record RemoveBranch(DatabaseId id) implements Edit {}

  /** Adds or replaces a merge. */
  record PutMerge(Merge merge) implements Edit {}

  /** Adds a task at the end of its queue, or replaces it in place. */
  record PutTask(Task task) implements Edit {}

  /** Takes a task off its queue and remembers how it ended. */
  record EndTask(Task.Result result) implements Edit {}

  /** Adds or replaces a database's switch. */
  record PutSwitch(Switch change) implements Edit {}

  /** Forgets a database's switch. */
  record RemoveSwitch(DatabaseId database) implements Edit {}

  /** Adds or replaces a user. */
  record PutUser(User user) implements Edit {}

  /** Forgets a user. */
  record RemoveUser(String name) implements Edit {}

  /** Adds to the audit log. */
  record Audit(AuditLog.Entry entry) implements Edit {}
}
