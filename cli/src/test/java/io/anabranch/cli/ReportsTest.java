package io.anabranch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.BranchState;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.Verification;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportsTest {
  @Test
  void aResetSaysWhatItDiscardedAndWhatIsLeft() {
    assertThat(Reports.reset(status(BranchState.LIVE, 0, false), null))
        .isEqualTo("Discarded all rows written on tax.\ntax is live.");
    assertThat(Reports.reset(status(BranchState.PAUSED, 1, false), List.of("a", "b")))
        .isEqualTo(
            "Discarded the rows written to a, b on tax. It has 1 row of its own left.\ntax is paused.");
  }

  @Test
  void aLockShowsInTheStateAndComesBeforeARebase() {
    assertThat(Reports.state(status(BranchState.LIVE, 0, true)))
        .isEqualTo("tax is live, and locked.");
    assertThat(Reports.state(status(BranchState.NEEDS_REBASE, 0, true)))
        .endsWith("branch unlock tax");
    assertThat(Reports.state(status(BranchState.NEEDS_REBASE, 0, false)))
        .endsWith("branch rebase tax");
  }

  @Test
  void aVerificationNamesTheTablesThatItCouldNotCompare() {
    var missing = List.of(new BranchStatus.Missing("gone", "it was dropped"));
    assertThat(
            Reports.verification(
                new Verification(true, true, 2, true, 0, List.of(), List.of(), missing)))
        .isEqualTo(
            "It cannot show table gone: it was dropped.\nThe other tables are equal: 2 rows checked.");
  }

  @Test
  void sqlIsShownWithItsMeaningAndWithoutControlCharacters() {
    assertThat(PlainSql.of("text'a\rb'")).isEqualTo("text E'a\\u000db'");
    assertThat(PlainSql.of("UPDATE t\r\n\tSET a = '\t', b = 'it''s\\\r\n' -- \033"))
        .isEqualTo("UPDATE t\n\tSET a = '\t', b = E'it''s\\\\\\u000d\n' -- ?");
  }

  private static BranchStatus status(BranchState state, long ownRows, boolean locked) {
    return new BranchStatus(
        "tax", state, false, 0, false, ownRows, List.of(), "ana", null, 0, null, null, locked, null,
        null, null);
  }
}
