package io.anabranch.catalog.service;

import io.anabranch.catalog.drive.Approvals;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Merge;
import java.util.stream.Collectors;

/** Keeps an approval that names no revision from covering a request that its giver did not read. */
final class ReplacedRequests {
  private ReplacedRequests() {}

  static void requireNone(CatalogState state, Merge merge, String approver) {
    if (mayHaveReadAnother(state, merge, approver)) {
      throw Guards.refused(
          "this request of %1$s has replaced one with another diff. It is now:\n%2$s\nIf that is what you reviewed, run: anabranch merge approve %1$s --revision %3$d"
              .formatted(
                  merge.branchName(),
                  merge.changes().stream()
                      .map(change -> change.sql() + ";")
                      .collect(Collectors.joining("\n")),
                  Approvals.revision(merge)));
    }
  }

  /**
   * An approver knows a request by its branch's name. So every one of that name counts until a
   * merge is applied, whether an edit, a cancel or the drop of its branch ended it.
   */
  private static boolean mayHaveReadAnother(CatalogState state, Merge merge, String approver) {
    Act revised = merge.signatures().revised();
    if (revised != null) {
      return !revised.user().equals(approver);
    }
    return !merge.signatures().requested().user().equals(approver)
        && state.merges().sequencedValues().reversed().stream()
            .filter(earlier -> earlier.branchName().equals(merge.branchName()))
            .takeWhile(earlier -> earlier.signatures().applied() == null)
            .filter(earlier -> !earlier.proposal().equals(Merge.Proposal.NONE))
            .anyMatch(earlier ->
                !earlier.changes().equals(merge.changes())
                    || !earlier.review().waived().containsAll(merge.review().waived())
                    || !earlier
                        .review()
                        .historyTables()
                        .containsAll(merge.review().historyTables()));
  }
}
