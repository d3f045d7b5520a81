package io.anabranch.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.bench.workload.Ledger.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ledger allows exactly the rows that the answers given to clients allow. */
class LedgerTest {
  private final Ledger ledger = new Ledger(new Dataset.Part("charges", 1, 2));
  private final Charge charge = Charge.of(1, 1);
  private final Ledger.Row row = ledger.row(Charge.key(1, 1));

  private List<Integer> allowedSums(int status) {
    return IntStream.range(-1, 40)
        .filter(sum -> row.allows(charge, (long) charge.amount() + sum, status))
        .boxed()
        .toList();
  }

  @Test
  void anAcknowledgedUpdateCountsOnceAFailedOneNeverAndAnUnknownOneAtMostOnce() {
    row.updated(row.updating(), 1, 2, Outcome.ACKNOWLEDGED);
    row.updated(row.updating(), 2, 3, Outcome.FAILED);
    assertThat(allowedSums(2)).containsExactly(1);
    assertThat(allowedSums(3)).isEmpty();
    row.updated(row.updating(), 4, 4, Outcome.UNKNOWN);
    row.updated(row.updating(), 10, 4, Outcome.UNKNOWN);
    assertThat(allowedSums(4)).containsExactly(1, 5, 11, 15);
  }

  @Test
  void eitherOfTwoOverlappingUpdatesMayBeLastUntilAThirdFollowsBoth() {
    int first = row.updating();
    int second = row.updating();
    row.updated(second, 1, 2, Outcome.ACKNOWLEDGED);
    row.updated(first, 1, 3, Outcome.ACKNOWLEDGED);
    assertThat(allowedSums(2)).isEqualTo(allowedSums(3)).containsExactly(2);
    row.updated(row.updating(), 1, 4, Outcome.ACKNOWLEDGED);
    assertThat(allowedSums(3)).isEmpty();
  }

  @Test
  void onlyAnAcknowledgedInsertMustExistAndAFailedOneMustNot() {
    for (Outcome outcome : Outcome.values()) {
      Charge fresh = Charge.of(1, ledger.newId());
      Ledger.Row inserted = ledger.row(Charge.key(1, fresh.id()));
      inserted.inserted(outcome);
      assertThat(inserted.mustExist()).isEqualTo(outcome == Outcome.ACKNOWLEDGED);
      assertThat(inserted.allows(fresh, fresh.amount(), fresh.status()))
          .isEqualTo(outcome != Outcome.FAILED);
    }
  }

  @Test
  void generatedRowsTakeAboutAHundredBytesAndSlicesCoverEveryAccountOnce() {
    StringBuilder text = new StringBuilder();
    IntStream.range(0, 10_000)
        .forEach(i -> Charge.of(1 + i * 10L, 1 + i % Charge.PER_ACCOUNT).appendTo(text));
    assertThat(text.length() / 10_000).isBetween(Charge.BYTES - 5, Charge.BYTES + 5);
    List<Dataset.Part> parts =
        IntStream.range(0, 7)
            .mapToObj(slice -> new Dataset(1_500_000_000, 0, slice, 7).parts().getFirst())
            .toList();
    assertThat(parts.stream().mapToLong(Dataset.Part::rows).sum()).isEqualTo(1_500_000_000);
    assertThat(parts.subList(1, 7))
        .extracting(Dataset.Part::first)
        .isEqualTo(parts.subList(0, 6).stream().map(Dataset.Part::end).toList());
  }
}
