package io.anabranch.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.base.SqlNotice;
import io.anabranch.protocol.DatabaseId;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the catalog keeps of finished work is bounded by its size too. */
class ReplayTest {
  private static final String MEGABYTE = "x".repeat(1 << 20);

  private final Replay replay = new Replay(CatalogState.EMPTY);

  @Test
  void olderResultsKeepTheirOutcomeAndLoseTheirNotices() {
    for (int i = 0; i < 100; i++) {
      replay.apply(
          new Edit.EndTask(
              new Task.Result("task" + i, "b", i, List.of(SqlNotice.plain(MEGABYTE)), null)));
    }
    var results = replay.state().results();
    assertThat(results.get("task0")).isEqualTo(new Task.Result("task0", "b", 0, List.of(), null));
    assertThat(results.get("task99").notices().size()).isOne();
    assertThat(results.values().stream().filter(result -> !result.notices().isEmpty()).count())
        .isLessThan(10);
  }

  @Test
  void endedMergesOfMuchSqlGiveWayAndAnOpenOneStays() {
    for (long id = 0; id < 100; id++) {
      var standing =
          id == 0
              ? Merge.Standing.REQUESTED
              : new Merge.Standing(
                  MergeStatus.State.MERGED, false, SwitchReport.NONE, null, Instant.EPOCH);
      replay.apply(
          new Edit.PutMerge(
              new Merge(
                  id,
                  new DatabaseId(1),
                  "b",
                  1,
                  Merge.Proposal.NONE.showing(List.of(new Diff.Change("t", MEGABYTE)), List.of()),
                  new Merge.Signatures(new Act("admin", Instant.EPOCH), null),
                  standing,
                  null,
                  null,
                  null)));
    }
    assertThat(replay.state().merges().keySet()).contains(0L, 99L).hasSizeLessThan(20);
  }
}
