package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.Misfit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a verification has found so far. Any thread may use it. */
final class Findings {
  private static final int MAX_LISTED = 100;
  private static final int MAX_TOLD_APART = 100_000;

  private record Row(TableId table, Bytes key) {}

  private final Set<Row> rows = new HashSet<>();
  private final List<BranchRequests.Difference> listed = new ArrayList<>();
  private long differences;
  private long rowsChecked;
  private long position;
  private boolean direct;

  synchronized void start(long at, boolean againstProduction) {
    position = at;
    direct = againstProduction;
  }

  synchronized void checked(long count) {
    rowsChecked += count;
  }

  /** Notes a row if the two values differ. */
  void compare(Table table, Bytes key, @Nullable Bytes expected, @Nullable Bytes actual) {
    if (!Objects.equals(expected, actual)) {
      add(
          table,
          key,
          actual == null
              ? BranchRequests.Difference.Kind.MISSING
              : expected == null
                  ? BranchRequests.Difference.Kind.EXTRA
                  : BranchRequests.Difference.Kind.CHANGED);
    }
  }

  synchronized void add(Table table, Bytes key, BranchRequests.Difference.Kind kind) {
    if (rows.size() < MAX_TOLD_APART && !rows.add(new Row(table.id(), key))) {
      return;
    }
    differences++;
    if (listed.size() < MAX_LISTED) {
      listed.add(new BranchRequests.Difference(table.name(), Misfit.keyOf(table, key), kind));
    }
  }

  synchronized BranchRequests.Verification report(boolean finished) {
    return new BranchRequests.Verification(
        finished, position, rowsChecked, direct, differences, List.copyOf(listed));
  }
}
