package io.anabranch.merge;

import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.EnumType.Label;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Merges one enum that both sides have. Production's values keep their stored form. */
final class EnumMerge {
  private EnumMerge() {}

  static EnumType keptByBoth(EnumType base, EnumType production, EnumType branch) {
    EnumType merged =
        production.withName(Clash.pick("name", base.name(), production.name(), branch.name()));
    for (Label theirs : branch.labels()) {
      Optional<Label> old = base.findLabel(theirs.id());
      Optional<Label> ours = production.findLabel(theirs.id());
      if (old.isPresent() && ours.isPresent()) {
        merged =
            merged.withText(
                theirs.id(),
                Clash.pick(
                    "name for the value " + quoted(old.get()),
                    old.get().text(),
                    ours.get().text(),
                    theirs.text()));
      } else if (ours.isPresent() && !ours.get().text().equals(theirs.text())) {
        throw new Clash(
            "Production and the branch each added a value, which is %s there and %s here. It cannot be told whether that is one value or two."
                .formatted(quoted(ours.get()), quoted(theirs)),
            "On the branch, give the value production's name, and rebase.");
      } else if (ours.isEmpty() && old.isPresent() && !old.get().text().equals(theirs.text())) {
        throw new Clash(
            "The branch renamed the value "
                + quoted(old.get())
                + ", which production no longer has.",
            Clash.START_AGAIN);
      }
    }
    if (!shared(production, branch).equals(shared(branch, production))) {
      throw new Clash(
          "Production and the branch added the same values in different places.",
          Clash.START_AGAIN);
    }
    return requireDistinct(withNewValues(merged, base, branch));
  }

  /** Two new types of one name are one type, if either has all the values of the other. */
  static EnumType addedByBoth(EnumType production, EnumType branch) {
    if (shared(production, branch).size()
        < Math.min(production.labels().size(), branch.labels().size())) {
      throw Clash.addedTwice();
    }
    return keptByBoth(
        new EnumType(production.id(), production.name(), List.of()), production, branch);
  }

  private static List<Long> shared(EnumType type, EnumType other) {
    return type.labels().stream()
        .map(Label::id)
        .filter(id -> other.findLabel(id).isPresent())
        .toList();
  }

  /** Each of the branch's new values goes as late as its order allows, so after production's. */
  private static EnumType withNewValues(EnumType production, EnumType base, EnumType branch) {
    EnumType merged = production;
    List<Label> waiting = new ArrayList<>();
    for (Label label : branch.labels()) {
      Optional<Label> known = production.findLabel(label.id());
      if (known.isPresent()) {
        merged = inserted(merged, merged.labels().indexOf(known.get()), waiting);
        waiting.clear();
      } else if (base.findLabel(label.id()).isEmpty()) {
        waiting.add(label);
      }
    }
    return inserted(merged, merged.labels().size(), waiting);
  }

  private static EnumType inserted(EnumType type, int index, List<Label> labels) {
    EnumType result = type;
    for (int i = 0; i < labels.size(); i++) {
      result = result.withLabel(index + i, labels.get(i));
    }
    return result;
  }

  private static EnumType requireDistinct(EnumType type) {
    Set<String> seen = new HashSet<>();
    for (Label label : type.labels()) {
      if (!seen.add(label.text())) {
        throw new Clash(
            "Production and the branch each gave the name "
                + quoted(label)
                + " to a different value.",
            "Rename the value on the branch.");
      }
    }
    return type;
  }

  private static String quoted(Label label) {
    return SqlPrinter.literal(label.text());
  }
}
