package io.anabranch.simulation.story.model;

import java.util.Collection;
import java.util.List;

/**
 * Whether a branch's edit destroys values under a constraint of the branch's own (conflicts.md).
 */
final class Losses {
  private Losses() {}

  static Branch.Consent consentTo(Edit edit, Branch branch) {
    if (!branch.base().schema().has(edit.table())) {
      return Branch.Consent.YES;
    }
    Table base = branch.base().schema().table(edit.table());
    Table own = branch.schema().table(edit.table());
    boolean drops = !(edit instanceof Edit.Rewrite);
    List<Integer> lost = lostBy(edit, own).stream().filter(base.columns()::containsKey).toList();
    List<Rule> added =
        own.rules().values().stream()
            .filter(rule -> lost.contains(rule.column()) && !base.rules().containsKey(rule.id()))
            .toList();
    if (added.stream()
            .anyMatch(rule -> rule.kind() == Rule.Kind.CHECK || (drops && asksMore(rule, base)))
        || (drops
            && lost.stream()
                .anyMatch(id -> own.column(id).notNull() && !base.column(id).notNull()))) {
      return Branch.Consent.NO;
    }
    // The model does not tell when a dropped check is forgotten, or one key follows from another.
    return lost.stream().anyMatch(branch.guard().checked()::contains)
            || (drops && added.stream().anyMatch(rule -> rule.kind() == Rule.Kind.UNIQUE))
            || (edit instanceof Edit.DropTable && !own.key().equals(base.key()))
        ? Branch.Consent.PERHAPS
        : Branch.Consent.YES;
  }

  private static Collection<Integer> lostBy(Edit edit, Table table) {
    return switch (edit) {
      case Edit.DropTable _ -> table.columns().keySet();
      case Edit.DropColumn _ -> edit.columns();
      case Edit.Rewrite rewrite when rewrite.formula() == Formula.HALVE -> edit.columns();
      default -> List.of();
    };
  }

  private static boolean asksMore(Rule rule, Table base) {
    return rule.kind() == Rule.Kind.REFERENCE
        || (rule.kind() == Rule.Kind.UNIQUE
            && !List.of(base.key().getFirst(), rule.column()).containsAll(base.key())
            && base.rules(Rule.Kind.UNIQUE).noneMatch(old -> old.column() == rule.column()));
  }
}
