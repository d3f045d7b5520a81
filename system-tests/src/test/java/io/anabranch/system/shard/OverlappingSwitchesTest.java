package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Switches of two tables that are pending at once, and the work on a table that a swap leaves. */
class OverlappingSwitchesTest extends ShardsFixture {
  private static final String REWRITE = "ALTER TABLE %s ALTER v TYPE bigint USING v + 1";

  @BeforeEach
  void addTable() {
    shards.alter("CREATE TABLE u (k bigint, id bigint, v integer, PRIMARY KEY (k, id))");
    t = shards.table("t");
    shards.table("u").insert(1, 1, 100).count(session);
  }

  @Test
  void aPausedSwitchKeepsItsPlaceThroughOtherSwapsAndARestart() {
    long paused = shards.beginBeside(REWRITE.formatted("t"));
    shards.pause(true);
    t.insert(1, 3, 30).count(session);
    shards.beginBeside(REWRITE.formatted("u"), paused);
    shards.awaitReady();
    shards.swap(1);
    shards.replicas(1).forEach(shards::stop);
    shards.replicas(1).forEach(shards::start);

    shards.turnTo(paused);
    assertThat(shards.arm(2)).containsOnly(Phase.PAUSED);
    shards.table("t").set(1, 1, "v", "15").count(session);
    shards.pause(false);
    shards.awaitReady();
    shards.swap(3);

    assertThat(shards.table("t").scan(1).rows(session)).containsExactly("1|16", "2|21", "3|31");
    assertThat(shards.table("u").scan(1).rows(session)).containsExactly("1|101");
  }

  @Test
  void aMisfitOfOneSwitchStopsNoOtherAndOnlyOneIsArmed() {
    long blocked = shards.beginBeside("CREATE UNIQUE INDEX ON t (k, v)");
    t.insert(1, 3, 10).count(session);
    long other = shards.beginBeside(REWRITE.formatted("u"), blocked);
    shards.awaitReady();
    assertThat(shards.arm(1)).containsOnly(Phase.ARMED);
    t.insert(1, 4, 10).count(session);

    shards.turnTo(blocked);
    assertThat(shards.arm(2)).doesNotContain(Phase.ARMED);
    shards.awaitReady();
    assertThat(shards.progress().get(1).misfits().count()).isEqualTo(2);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(shards.cancel(shard).phase()).isEqualTo(Phase.CANCELLED);
    }

    shards.turnTo(other);
    shards.decide(1, Outcome.ABORT);
    shards.awaitReady();
    shards.swap(3);
    assertThat(shards.table("u").scan(1).rows(session)).containsExactly("1|101");
  }

  @Test
  void workOnAnotherTableGoesOnAcrossSwapsAndNewWorkLearnsOfThem() {
    Transaction holder = shards.session().begin();
    t.set(1, 1, "v", "11").count(holder);
    Transaction waiter = session.begin();
    CompletableFuture<Long> waiting = shards.spawn(() -> t.set(1, 1, "v", "v + 1").count(waiter));
    untilWaiting(1, 1);

    shards.alter(REWRITE.formatted("u"));
    shards.alter("DROP TABLE u");
    holder.commit();

    assertThat(waiting.join()).isOne();
    assertThat(t.insert(1, 3, 30).count(waiter)).isOne();
    assertThatThrownBy(() -> t.insert(1, 4, 40).count(shards.session()))
        .isInstanceOf(StaleSchemaException.class);
    shards.alter(REWRITE.formatted("t"));
    assertThatThrownBy(() -> t.insert(1, 5, 50).count(waiter))
        .isInstanceOf(StaleSchemaException.class);
    waiter.commit();
    assertThat(shards.table("t").scan(1).rows(session)).containsExactly("1|13", "2|21", "3|31");
  }
}
