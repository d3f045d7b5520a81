package io.anabranch.node.warm;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The shard behind a {@link GatewayRehearsal}. It says that each write changed a row and keeps
 * none, so that a gateway loads neither a shard's code nor RocksDB.
 */
final class EmptyShard {
  private EmptyShard() {}

  static void serve(Transport shard, String ddl, String user, String password) {
    var context = new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 0);
    Schema schema = SchemaEditor.apply(Schema.EMPTY, ddl, context).change().applyTo(Schema.EMPTY);
    var verifier = ScramVerifier.of(password, Bytes.utf8(user));
    var users = new SqlUsers(1, List.of(new SqlUsers.SqlUser(user, false, verifier)));
    var seen = new StatementRequests.Seen(0, 0, 0);
    answer(shard, ShardRequests.Locate.class, new ShardRequests.Standing(true, 1));
    answer(shard, ShardRequests.ReadSchema.class, schema);
    answer(
        shard,
        ShardRequests.ReadNotice.class,
        new ShardRequests.Notice(1, Wire.encode(SqlUsers.class, users)));
    answer(shard, StatementRequests.ReadSeen.class, seen);
    answer(
        shard,
        StatementRequests.Autocommit.class,
        new StatementRequests.Answer(page(1), 0, 0, 1, false, false, seen));
    answer(shard, StatementRequests.Query.class, new StatementRequests.Queried(page(0), 0, 0));
  }

  private static Reply page(int count) {
    return new Reply.Page(List.of(), count, List.of(), null, false);
  }

  private static <R, Q extends Request<R>> void answer(Transport shard, Class<Q> type, R answer) {
    shard.serve(
        0,
        type,
        Set.of(NodeKind.PRODUCTION_GATEWAY),
        (_, _) -> CompletableFuture.completedFuture(answer));
  }
}
