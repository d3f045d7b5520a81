package io.anabranch.sql.parse;

import java.util.List;
import java.util.Set;

/**
 * A statement without its values and comments. Items of a list that repeat an earlier one's form
 * are left out, so that a list's length makes no new template.
 *
 * @param shown with a numbered parameter for each constant
 * @param plannable a statement that is planned as the original was. A number is replaced by another
 *     of its type, and a string by a parameter, unless the schema itself has that constant
 * @param parameters what each parameter of {@code plannable} stands for: a client's parameter by
 *     its index, {@link #STRING} or {@link #WORDS}
 * @param relations those of the schema that it names in a string, as for {@code nextval}
 */
public record Template(
    String shown, String plannable, List<Integer> parameters, List<String> relations) {
  public static final int STRING = -1;

  /** A string that cannot be read as a number, a boolean, a UUID or JSON. */
  public static final int WORDS = -2;

  /** What follows is cut off, and the statement cannot be planned. */
  static final int MOST_CHARACTERS = 64 << 10;

  /**
   * What a template may keep, since the schema has it too.
   *
   * @param constants those on which a plan can depend: of indexes, and the labels of enums
   * @param relations the names of tables, views and sequences
   */
  public record SchemaWords(Set<String> constants, Set<String> relations) {
    public static final SchemaWords NONE = new SchemaWords(Set.of(), Set.of());
  }

  /** Takes the text of a query, a write, a COPY or a DECLARE that has been parsed. */
  public static Template of(String sql, SchemaWords words) {
    return new TemplateWriter(sql, words).write();
  }

  /** Returns whether any of its words or quoted names is one of these. */
  public boolean hasAnyName(Set<String> names) {
    var lexer = new Lexer(plannable);
    for (Token token = lexer.next(); token.kind() != Token.Kind.END; token = lexer.next()) {
      if (token.isLabel() && names.contains(token.value())) {
        return true;
      }
    }
    return false;
  }

  public boolean isWhole() {
    return !plannable.isEmpty();
  }
}
