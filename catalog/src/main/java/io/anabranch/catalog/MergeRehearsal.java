package io.anabranch.catalog;

import io.anabranch.api.Json;
import io.anabranch.base.Wire;
import io.anabranch.catalog.drive.MergePlanner;
import io.anabranch.catalog.state.Edit;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Plans a throwaway edit and its merge. A process runs this code so seldom that it is always cold,
 * and the first ALTER and the first merge would each wait for its classes to be loaded and linked.
 */
public final class MergeRehearsal {
  private static final String TABLE =
      "CREATE TABLE t (k bigint PRIMARY KEY, n int NOT NULL, v varchar(9)); CREATE INDEX i ON t (k, n)";
  private static final String EDIT =
      "DROP INDEX i; ALTER TABLE t ALTER n TYPE bigint, ADD g bigint GENERATED ALWAYS AS (n / 5) STORED;"
          + " CREATE INDEX j ON t (k, v)";

  private MergeRehearsal() {}

  public static void run() {
    var context = new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 0);
    Schema base = SchemaEditor.apply(Schema.EMPTY, TABLE, context).change().applyTo(Schema.EMPTY);
    SchemaChange edits = SchemaChange.NONE.then(SchemaEditor.apply(base, EDIT, context).change());
    MergeResult merged = ThreeWayMerge.merge(base, SchemaChange.NONE, edits);
    Json.write(MergePlanner.changesOf(merged));

    var plan = new SwitchPlan(base.version(), merged.forProduction(), null);
    Wire.decode(SwitchPlan.class, Wire.encode(SwitchPlan.class, plan));
    Wire.prepare(Edit.Batch.class);
  }
}
