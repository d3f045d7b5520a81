package io.anabranch.system.edits;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An edit of table {@code t} that any branch can make. It names each column as <code>{a}</code>, by
 * the name that the column began with, so that it follows renames.
 *
 * @param column the one that it changes
 * @param detail the new name or type, or the generation expression
 * @param actions one for each ALTER TABLE
 */
record Migration(Kind kind, String column, String detail, List<String> actions, String zone) {
  static final Pattern COLUMN = Pattern.compile("\\{(\\w+)}");

  enum Kind {
    ADD,
    GENERATE,
    DROP_EXPRESSION,
    RETYPE,
    DEFAULT,
    RENAME,
    DROP,
    REKEY
  }

  Migration(Kind kind, String column, String detail, String... actions) {
    this(kind, column, detail, List.of(actions), "UTC");
  }

  Migration inZone(String other) {
    return new Migration(kind, column, detail, actions, other);
  }

  boolean adds() {
    return kind == Kind.ADD || kind == Kind.GENERATE;
  }

  /** Returns the columns that it names besides its own. */
  List<String> inputs() {
    return actions.stream()
        .flatMap(action -> COLUMN.matcher(action).results())
        .map(match -> match.group(1))
        .filter(name -> !name.equals(column))
        .toList();
  }

  /** Returns those of the edits that the other side has not made too. */
  static List<Migration> without(List<Migration> edits, List<Migration> others) {
    List<Migration> rest = new ArrayList<>(edits);
    for (Migration other : others) {
      rest.stream()
          .filter(other::isSameAs)
          .findFirst()
          .ifPresent(shared -> {
            rest.subList(0, rest.indexOf(shared)).removeIf(earlier -> earlier.isOnTheWayTo(shared));
            rest.remove(shared);
          });
    }
    return rest;
  }

  /** A name or a type that a column only passed through is not taken again once it has arrived. */
  private boolean isOnTheWayTo(Migration later) {
    return column.equals(later.column)
        && kind == later.kind
        && (kind == Kind.RENAME || (kind == Kind.RETYPE && !bare().contains("USING")));
  }

  /** Two spellings are one edit if they differ only in temporary names, or in casting a column. */
  private boolean isSameAs(Migration other) {
    return column.equals(other.column) && zone.equals(other.zone) && bare().equals(other.bare());
  }

  private String bare() {
    return actions
        .toString()
        .replaceAll("}::[a-z]+( varying| precision|\\([\\d,]+\\)| with(out)? time zone)*", "}")
        .replaceAll("tmp_\\w+", "tmp");
  }
}
