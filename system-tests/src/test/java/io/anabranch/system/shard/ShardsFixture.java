package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.client.RejectedRowException;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.shard.term.PeerRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test shards of its own, with a table that holds rows 1 and 2 on each. */
abstract class ShardsFixture {
  @TempDir Path folder;
  Shards shards;
  ShardSession session;
  TestTable t;

  @BeforeEach
  void startShards() {
    shards = new Shards(folder);
    shards.alter("CREATE TABLE t (k bigint, id bigint, v integer, PRIMARY KEY (k, id))");
    session = shards.session();
    t = shards.table("t");
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      t.insertAll(shard, List.of(List.of(1, 10), List.of(2, 20))).count(session);
    }
  }

  @AfterEach
  void stopShards() {
    shards.close();
  }

  static SqlState stateOf(ThrowingCallable statement) {
    Throwable failure = catchThrowable(statement);
    assertThat(failure).as("the statement's failure").isNotNull();
    return switch (Futures.cause(failure)) {
      case SqlException error -> error.state();
      case RejectedRowException rejected -> rejected.error().state();
      case Throwable other -> throw new AssertionError(other);
    };
  }

  /** Waits until a shard has the given number of lock waits. */
  void untilWaiting(int shard, int waits) {
    Router peer = shards.router(new NodeId("observer"), NodeKind.PRODUCTION_SHARD);
    shards.until(() -> peer.ask(shard, new PeerRequests.ListWaits()).edges().size() == waits);
  }

  /** Returns whether the message is between the two shards. */
  boolean between(int sender, int receiver, NodeId from, NodeId to) {
    return shards.replicas(sender).contains(from) && shards.replicas(receiver).contains(to);
  }

  /** Lets a shard's leader answer the gateway, and from then on reach none of its followers. */
  void cutOffAtItsNextAnswer(int shard) {
    NodeId leader = shards.leader(shard);
    var answered = new AtomicBoolean();
    shards.lose((from, to) -> {
      answered.compareAndSet(false, from.equals(leader) && to.equals(Shards.GATEWAY));
      return answered.get() && from.equals(leader) && between(shard, shard, from, to);
    });
  }

  void save(int shard, String name) throws IOException {
    copyWhileStopped(shard, "", "-" + name);
  }

  void putBack(int shard, String name) throws IOException {
    copyWhileStopped(shard, "-" + name, "");
  }

  private void copyWhileStopped(int shard, String fromSuffix, String toSuffix) throws IOException {
    shards.replicas(shard).forEach(shards::stop);
    for (NodeId replica : shards.replicas(shard)) {
      Path from = folder.resolve(replica.name() + fromSuffix);
      Path to = folder.resolve(replica.name() + toSuffix);
      DurableFiles.delete(to);
      try (Stream<Path> files = Files.walk(from)) {
        for (Path file : files.toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }
    shards.replicas(shard).forEach(shards::start);
  }
}
