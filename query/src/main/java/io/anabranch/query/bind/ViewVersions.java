package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.sql.bind.Expansions;
import io.anabranch.sql.syntax.Term;
import java.util.List;

/**
 * Each gateway binds a view's text, so none may be kept that a build which can still run refuses.
 */
final class ViewVersions {
  private ViewVersions() {}

  static void requireAllowed() {
    if (!VersionGate.allows(6)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "release 0.4.0 could not read this view",
          null,
          "Create it after: anabranch upgrade finish");
    }
  }

  /** Returns whether the parser or the binder of version 5 refuses a term for what it repeats. */
  static boolean isNewerForm(Term term) {
    return switch (term) {
      case Term.Form(var kind, List<Term> operands) when kind == Term.Form.Kind.CASE_OF ->
          isRandom(operands.getFirst()) || operands.getFirst().calls("clock_timestamp");
      case Term.Form(var kind, List<Term> operands) when kind == Term.Form.Kind.IN ->
          operands.size() > 2
              && Expansions.isRow(operands.getFirst())
              && isRandom(operands.getFirst());
      case Term.Operator operator when Expansions.isRow(operator.operands().getFirst()) ->
          Expansions.repeatedFields(operator).stream().anyMatch(ViewVersions::isRandom);
      case Term.Quantified test -> Expansions.repeatsValue(test) && isRandom(test.value());
      default -> false;
    };
  }

  private static boolean isRandom(Term term) {
    return term.calls("random") || term.calls("gen_random_uuid");
  }
}
