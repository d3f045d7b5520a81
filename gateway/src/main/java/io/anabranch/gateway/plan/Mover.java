package io.anabranch.gateway.plan;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.RowBatch;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.run.Execution;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inserts the rows that an update took off their shard by changing their shard key. */
record Mover(RowBatch.Target target, ShardStep insert) {
  /** Returns null if the assignments cannot move a row. */
  static @Nullable Mover of(Schema schema, Table table, List<Operation.Assignment> assignments) {
    boolean generatedKey = table.column(table.shardKey()).generated() != null;
    if (assignments.stream()
        .noneMatch(assignment -> generatedKey || assignment.column().equals(table.shardKey()))) {
      return null;
    }
    return new Mover(
        new RowBatch.Target(table),
        ShardStep.of(schema, table, _ -> Operation.Insert.ofMoved(table.id())));
  }

  void move(Execution execution, List<Bytes> rows) {
    if (!rows.isEmpty()) {
      RowBatch batch = new RowBatch(target, Exchange.of(execution).shardCount());
      rows.forEach(batch::addMoved);
      insert.run(execution, batch.route(insert.arguments(execution))).close();
    }
  }
}
