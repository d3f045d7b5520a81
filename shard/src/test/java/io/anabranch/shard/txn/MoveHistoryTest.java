package io.anabranch.shard.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.txn.MoveHistory.At;
import io.anabranch.shard.txn.MoveHistory.Fate;
import io.anabranch.shard.txn.MoveHistory.Gone;
import io.anabranch.shard.txn.MoveHistory.Since;
import io.anabranch.shard.txn.MoveHistory.Unsure;
import io.anabranch.shard.txn.Moves.Departed;
import io.anabranch.shard.txn.Moves.Move;
import io.anabranch.shard.txn.Moves.Rekeyed;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commits moves at chosen log indexes, and asks where rows have gone since. */
class MoveHistoryTest {
  private static final DatabaseId DATABASE = DatabaseId.PRODUCTION;
  private static final TableId TABLE = new TableId(1);
  private static final TableId OTHER_TABLE = new TableId(2);
  private static final long START = 10;
  private static final long STAMP = 5;

  private final MoveHistory history = new MoveHistory(START, () -> Long.MAX_VALUE);

  @Test
  void aTransactionListsOnlyAFewMegabytesOfLongKeys() {
    var moves = new Moves();
    var table = new TableId(1);
    Bytes key = Bytes.wrap(new byte[Moves.MAX_KEY_BYTES / 16]);
    for (int step = 1; step <= 10; step++) {
      moves.add(step, new Moves.Rekeyed(table, key, key));
    }

    assertThat(moves.listed()).hasSize(8);
    assertThat(moves.unlisted()).containsExactly(table);
  }

  @Test
  void aRowIsFollowedThroughTheCommitsAfterItWasFound() {
    commit(11, rekeyed("a", "b"));
    commit(12, rekeyed("b", "c"));

    assertThat(fate(10, "a")).isEqualTo(at("c"));
    assertThat(fate(11, "b")).isEqualTo(at("c"));
    assertThat(fate(11, "a")).isEqualTo(at("a"));
    assertThat(history.fate(Since.index(10), DATABASE, OTHER_TABLE, Bytes.utf8("a")))
        .isEqualTo(at("a"));
  }

  @Test
  void aMoveThatAViewShowsIsNotFollowedAgain() {
    commit(11, rekeyed("a", "b"));

    assertThat(history.fate(new Since(10, STAMP), DATABASE, TABLE, Bytes.utf8("b")))
        .isEqualTo(at("b"));
    assertThat(history.fate(new Since(10, STAMP - 1), DATABASE, TABLE, Bytes.utf8("a")))
        .isEqualTo(at("b"));
  }

  @Test
  void twoRowsThatTradeKeysAreToldApart() {
    commit(11, rekeyed("a", "spare"), rekeyed("b", "a"), rekeyed("spare", "b"));

    assertThat(fate(10, "a")).isEqualTo(at("b"));
    assertThat(fate(10, "b")).isEqualTo(at("a"));
  }

  @Test
  void aRowWhoseKeyAnotherTookWasDeleted() {
    commit(11, rekeyed("a", "b"));

    assertThat(fate(10, "b")).isEqualTo(Gone.DELETED);
  }

  @Test
  void aDepartureIsFoundByKeyAndByTable() {
    commit(11, rekeyed("a", "b"), new Departed(TABLE, Bytes.utf8("b"), 0, 1, null));

    assertThat(fate(10, "a")).isEqualTo(Gone.DEPARTED);
    assertThat(history.anyDepartedSince(10, DATABASE, TABLE, _ -> true)).isTrue();
    assertThat(history.anyDepartedSince(11, DATABASE, TABLE, _ -> true)).isFalse();
    assertThat(history.anyDepartedSince(10, DATABASE, OTHER_TABLE, _ -> true)).isFalse();
  }

  @Test
  void aMoveThatWasUndoneIsNotCommitted() {
    var moves = new Moves();
    moves.add(1, rekeyed("a", "b"));
    moves.add(2, rekeyed("b", "c"));
    moves.undoAfter(1);
    history.add(11, 0, DATABASE, moves);

    assertThat(fate(10, "a")).isEqualTo(at("b"));
  }

  @Test
  void nothingIsKnownFromBeforeTheTerm() {
    assertThat(history.isCompleteSince(START - 1, DATABASE, TABLE)).isFalse();
    assertThat(history.isCompleteSince(START, DATABASE, TABLE)).isTrue();
  }

  @Test
  void aCommitOfTooManyMovesLeavesAGapInItsTableOnly() {
    commit(
        11,
        IntStream.rangeClosed(0, Moves.MAX_LISTED)
            .mapToObj(row -> rekeyed("old" + row, "new" + row))
            .toArray(Move[]::new));

    assertThat(history.isCompleteSince(10, DATABASE, TABLE)).isFalse();
    assertThat(history.isCompleteSince(11, DATABASE, TABLE)).isTrue();
    assertThat(history.isCompleteSince(10, DATABASE, OTHER_TABLE)).isTrue();
  }

  @Test
  void theOldestMovesAreForgottenAndSaidToBe() {
    String padding = "x".repeat((int) MoveHistory.ASSURED_BYTES / 10);
    for (int step = 1; step <= 10; step++) {
      commit(START + step, rekeyed(padding + step, padding + (step + 1)));
    }

    assertThat(history.isCompleteSince(START, DATABASE, TABLE)).isFalse();
    assertThat(history.isCompleteSince(START + 7, DATABASE, TABLE)).isTrue();
    assertThat(fate(START + 7, padding + 8)).isEqualTo(at(padding + 11));
  }

  @Test
  void aDeletedRowIsGoneThoughAnotherMovesOnFromItsKey() {
    commit(11, deleted("a"));
    commit(12, rekeyed("a", "b"));

    assertThat(fate(10, "a")).isEqualTo(Gone.DELETED);
    assertThat(fate(11, "a")).isEqualTo(at("b"));
  }

  @Test
  void aCommitOfManyDeletesCastsDoubtOnTheirKeysOnly() {
    commit(11, deletes(0, 3 * Moves.MAX_LISTED));

    assertThat(history.isCompleteSince(10, DATABASE, TABLE)).isTrue();
    assertThat(fate(10, "row0")).isEqualTo(Gone.DELETED);
    assertThat(fate(10, "row2000")).isEqualTo(new Unsure(Bytes.utf8("row2000")));
    assertThat(fate(10, "row2000 and a half")).isEqualTo(at("row2000 and a half"));
    assertThat(fate(11, "row2000")).isEqualTo(at("row2000"));
  }

  @Test
  void aCommitOfVeryManyDeletesCastsDoubtOnTheirRange() {
    commit(11, deletes(0, Moves.MAX_LISTED + DeletedKeys.MAX_FINGERPRINTS + 1));

    assertThat(fate(10, "row2000 and a half")).isInstanceOf(Unsure.class);
    assertThat(fate(10, "other")).isEqualTo(at("other"));
  }

  @Test
  void deletesAreKeptForAsLongAsAStatementFollowsItsRows() {
    history.follow(START);
    for (int i = 0; i < 20; i++) {
      commit(11 + i, deletes(i * 1000, (i + 1) * 1000));
    }
    history.trim();
    assertThat(fate(START, "row0")).isEqualTo(Gone.DELETED);
    assertThat(fate(START, "other")).isEqualTo(at("other"));

    history.unfollow(START);
    history.trim();
    assertThat(fate(START, "row0")).isInstanceOf(Unsure.class);
    assertThat(history.isCompleteSince(START, DATABASE, TABLE)).isTrue();
  }

  private static Move deleted(String key) {
    return new Moves.Deleted(TABLE, Bytes.utf8(key));
  }

  private static Move[] deletes(int from, int to) {
    return IntStream.range(from, to).mapToObj(row -> deleted("row" + row)).toArray(Move[]::new);
  }

  private void commit(long index, Move... made) {
    var moves = new Moves();
    List.of(made).forEach(move -> moves.add(1, move));
    history.add(index, STAMP, DATABASE, moves);
  }

  private Fate fate(long index, String key) {
    return history.fate(Since.index(index), DATABASE, TABLE, Bytes.utf8(key));
  }

  private static Fate at(String key) {
    return new At(Bytes.utf8(key));
  }

  private static Move rekeyed(String from, String to) {
    return new Rekeyed(TABLE, Bytes.utf8(from), Bytes.utf8(to));
  }
}
