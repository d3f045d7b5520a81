package io.anabranch.merge;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The conflicts found so far. */
final class Conflicts {
  /** How a report shows an object on a side that does not have it. */
  static final String ABSENT = "(absent)";

  /** An object, and how it reads on each side. */
  record Subject(String object, String base, String production, String branch) {}

  private final List<MergeResult.Conflict> found = new ArrayList<>();
  private final List<MergeResult.Conflict> untilRebase = new ArrayList<>();

  List<MergeResult.Conflict> all() {
    return List.copyOf(found);
  }

  int count() {
    return found.size();
  }

  List<MergeResult.Conflict> untilRebase() {
    return List.copyOf(untilRebase);
  }

  void add(Subject subject, Clash clash) {
    found.add(conflict(subject, clash));
  }

  void addUntilRebase(Subject subject, Clash clash) {
    untilRebase.add(conflict(subject, clash));
  }

  private static MergeResult.Conflict conflict(Subject subject, Clash clash) {
    return new MergeResult.Conflict(
        subject.object(),
        subject.base(),
        subject.production(),
        subject.branch(),
        clash.reason(),
        clash.advice());
  }

  /** Merges one object, and notes a conflict if that fails. */
  void attempt(Supplier<Subject> subject, Runnable merge) {
    try {
      merge.run();
    } catch (Clash clash) {
      add(subject.get(), clash);
    } catch (SqlException invalid) {
      add(subject.get(), Clash.invalid(invalid));
    }
  }

  static String describe(Optional<Table> table) {
    return table.map(each -> String.join(";\n", SqlPrinter.createTable(each))).orElse(ABSENT);
  }
}
