package io.anabranch.sql.parse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.anabranch.base.SqlException;
import io.anabranch.sql.parse.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Makes one {@link Template}, in one pass over the tokens. */
final class TemplateWriter {
  private static final Token NONE = new Token(Kind.END, "", 0, 0);
  private static final String MORE = " /*, ... */";
  private static final String DAY = "'2000-01-01'";

  /** A string after a type's name cannot be a parameter, so it becomes one of these. */
  private static final ImmutableMap<String, String> OF_TYPE =
      ImmutableMap.<String, String>builder()
          .put("date", DAY)
          .put("timestamp", DAY)
          .put("timestamptz", DAY)
          .put("time", "'00:00'")
          .put("zone", "'2000-01-01 00:00'")
          .put("uuid", "'00000000-0000-0000-0000-000000000000'")
          .put("inet", "'::'")
          .buildOrThrow();

  private static final Set<String> TYPES_OF_ONE =
      Names.words(
          """
          interval json jsonb text varchar bpchar char character varying bytea numeric decimal
          smallint int integer bigint int2 int4 int8 real float4 float8 precision bool boolean
          """);
  private static final Set<String> TYPES_WITH_MODIFIERS =
      Names.words(
          "varchar bpchar char character varying numeric decimal dec float timestamp timestamptz time interval");
  private static final Set<String> OF_RELATIONS =
      Names.words(
          """
          nextval currval setval pg_get_serial_sequence pg_table_size pg_relation_size
          pg_indexes_size pg_total_relation_size
          """);
  private static final Set<String> AFTER_A_POSITION =
      Names.words(
          """
          , ) ; asc desc nulls using having window order limit offset fetch for union except
          intersect on returning
          """);
  private static final int DIGITS_OF_A_POSITION = 4;
  private static final Splitter ELEMENTS = Splitter.on(',').trimResults();
  private static final Set<String> WORDS_OF_OTHER_TYPES =
      Names.words("nan inf infinity t tr tru true fal fals false y ye yes n no on of off null");
  private static final CharMatcher OF_UUIDS = CharMatcher.anyOf("0123456789abcdefABCDEF-");

  /** The words that start a clause, and what its constants and commas are. */
  private static final ImmutableMap<String, Clause> CLAUSES = clauses();

  private enum Clause {
    PLAIN,
    CONDITION,
    /** Items of the same form may be left out. */
    LIST,
    /** A number that stands alone is an output's position. */
    POSITIONS,
    /** The constants belong to the grammar. */
    MODIFIERS,
    OPTIONS
  }

  /**
   * One token.
   *
   * @param shown null for a constant or a parameter
   * @param planned null if it is planned as a parameter
   * @param parameter then as in {@link Template#parameters}
   * @param twin strings with the same one are planned as one parameter
   */
  private record Piece(
      boolean spaced,
      @Nullable String shown,
      @Nullable String planned,
      int parameter,
      @Nullable String twin) {}

  /** What lies within one pair of brackets, or outside all. */
  private static final class Level {
    /** What stands before the opening bracket, such as a function's name. */
    final Token owner;

    Clause clause;
    int itemStart;
    @Nullable Set<String> forms;
    boolean shortened;

    Level(Token owner, Clause clause, int itemStart) {
      this.owner = owner;
      this.clause = clause;
      this.itemStart = itemStart;
    }
  }

  private final String sql;
  private final Set<String> constants;
  private final Set<String> ofSchema;
  private final Lexer lexer;
  private final List<Piece> pieces = new ArrayList<>();
  private final Deque<Level> outer = new ArrayDeque<>();
  private final Set<String> relations = new TreeSet<>();
  private Level level = new Level(NONE, Clause.PLAIN, 0);
  private Token third = NONE;
  private Token second = NONE;
  private Token last = NONE;
  private boolean groups;

  TemplateWriter(String sql, Template.SchemaWords words) {
    this.sql = sql;
    this.constants = words.constants();
    this.ofSchema = words.relations();
    this.lexer = new Lexer(sql);
  }

  private static ImmutableMap<String, Clause> clauses() {
    var clauses = ImmutableMap.<String, Clause>builder();
    Names.words("select from set limit offset fetch for returning window union except intersect do")
        .forEach(word -> clauses.put(word, Clause.PLAIN));
    Names.words("where on having").forEach(word -> clauses.put(word, Clause.CONDITION));
    return clauses.put("values", Clause.LIST).buildOrThrow();
  }

  Template write() {
    Token token = lexer.next();
    boolean copies = token.is("copy");
    // Drivers give each cursor a new name.
    if (token.is("declare")) {
      while (!token.is("for") && token.kind() != Kind.END) {
        token = lexer.next();
      }
      token = lexer.next();
    }
    while (token.kind() != Kind.END && pieces.size() < Template.MOST_CHARACTERS) {
      Token next = lexer.next();
      if (copies && outer.isEmpty() && (token.is("stdin") || token.is("stdout"))) {
        level.clause = Clause.OPTIONS;
      }
      add(token, next);
      third = second;
      second = last;
      last = token;
      token = next;
    }
    endList();
    return print();
  }

  private void add(Token token, Token next) {
    boolean spaced = !pieces.isEmpty() && token.start() > last.end();
    switch (token.kind()) {
      case PARAMETER ->
          pieces.add(new Piece(spaced, null, null, Integer.parseInt(token.value()) - 1, null));
      case STRING -> string(token, next, spaced);
      case NUMBER -> number(token, next, spaced);
      case WORD -> word(token, spaced);
      case PUNCTUATION -> punctuation(token, spaced);
      default -> keep(token, spaced);
    }
  }

  private void word(Token token, boolean spaced) {
    if (level.clause != Clause.OPTIONS && !last.is(".")) {
      if ((token.is("true") || token.is("false")) && !last.is("is") && !second.is("is")) {
        constant(spaced, level.clause == Clause.CONDITION ? token.value() : "true");
        return;
      }
      groups |= token.is("group") || token.is("distinct");
      Clause starts =
          token.is("by") && (last.is("order") || last.is("group"))
              ? Clause.POSITIONS
              : CLAUSES.get(token.value());
      if (starts != null) {
        endList();
        level.clause = starts;
        level.itemStart = pieces.size() + 1;
      }
    }
    keep(token, spaced);
  }

  private void punctuation(Token token, boolean spaced) {
    if (token.is("(") || token.is("[")) {
      outer.push(level);
      level = new Level(last, within(), pieces.size() + 1);
    } else if ((token.is(")") || token.is("]")) && !outer.isEmpty()) {
      endList();
      level = outer.pop();
    } else if (token.is(",") && level.clause == Clause.LIST) {
      endItem();
      level.itemStart = pieces.size() + 1;
    }
    keep(token, spaced);
  }

  /** Returns the clause that an opening bracket starts. */
  private Clause within() {
    if (level.clause == Clause.OPTIONS) {
      return Clause.OPTIONS;
    } else if (last.is("in") || last.is("array")) {
      return Clause.LIST;
    } else if (last.kind() == Kind.WORD && TYPES_WITH_MODIFIERS.contains(last.value())) {
      return Clause.MODIFIERS;
    } else if (last.is("rollup") || last.is("cube") || (last.is("on") && second.is("distinct"))) {
      return Clause.POSITIONS;
    }
    return level.clause == Clause.CONDITION ? Clause.CONDITION : Clause.PLAIN;
  }

  private void endItem() {
    var form = new StringBuilder();
    for (Piece piece : pieces.subList(level.itemStart, pieces.size())) {
      form.append(piece.planned() == null ? "$" : piece.planned()).append(' ');
    }
    if (level.forms == null) {
      level.forms = new HashSet<>();
    }
    if (!level.forms.add(form.toString())) {
      pieces.subList(level.itemStart - 1, pieces.size()).clear();
      level.shortened = true;
    }
  }

  private void endList() {
    if (level.forms != null) {
      endItem();
      if (level.shortened) {
        pieces.add(new Piece(false, MORE, "", 0, null));
      }
      level.forms = null;
      level.shortened = false;
    }
  }

  private void number(Token token, Token next, boolean spaced) {
    if (level.clause == Clause.MODIFIERS
        || (level.clause == Clause.POSITIONS
            && (last.is("by") || last.is(",") || last.is("("))
            && token.value().length() <= DIGITS_OF_A_POSITION
            && (next.kind() == Kind.END || AFTER_A_POSITION.stream().anyMatch(next::is)))) {
      keep(token, spaced);
    } else if (constants.contains(token.value())) {
      constant(spaced, token.value());
    } else if (last.is("-")
        && (second.kind() == Kind.OPERATOR || second.is("(") || second.is(","))) {
      constant(pieces.removeLast().spaced(), numberLike(token.value()));
    } else {
      constant(spaced, numberLike(token.value()));
    }
  }

  /** Returns a number of the same type, which no index singles out. */
  private String numberLike(String digits) {
    if (digits.length() > 18 || !CharMatcher.inRange('0', '9').matchesAllOf(digits)) {
      return "0.5";
    }
    long number = Long.parseLong(digits) > Integer.MAX_VALUE ? 3_000_000_000L : 2;
    while (constants.contains(Long.toString(number))) {
      number++;
    }
    return Long.toString(number);
  }

  private void string(Token token, Token next, boolean spaced) {
    String value = token.value();
    if (namesRelation(next)) {
      noteRelation(value);
    }
    String planned = constants.contains(value) ? textOf(token) : standIn(token);
    if (planned != null) {
      constant(spaced, planned);
    } else {
      pieces.add(
          new Piece(
              spaced,
              null,
              null,
              isWords(value) ? Template.WORDS : Template.STRING,
              value.length() > Names.MAX_BYTES ? null : second.value() + last.value() + value));
    }
  }

  private boolean namesRelation(Token next) {
    if (last.is("(") && second.kind() == Kind.WORD && OF_RELATIONS.contains(second.value())) {
      return true;
    }
    String type = "regclass";
    return (next.is("::") || next.is("as"))
        && sql.regionMatches(true, startAfter(next), type, 0, type.length());
  }

  private int startAfter(Token token) {
    return CharMatcher.whitespace().negate().indexIn(sql, token.end());
  }

  private void noteRelation(String written) {
    try {
      String name = Parser.parseRelation(written, "production").name();
      if (ofSchema.contains(name)) {
        relations.add(name);
      }
    } catch (SqlException _) {
      // No row reached the call, or it would have failed.
    }
  }

  /** Returns what to plan a string as, unless a parameter will do. */
  private @Nullable String standIn(Token token) {
    if (level.clause == Clause.OPTIONS) {
      return last.is("null") || (last.is("as") && second.is("null")) ? "''" : textOf(token);
    } else if (level.owner.is("extract") && last.is("(")) {
      return "'epoch'";
    } else if (level.owner.is("string_agg") && last.is(",")) {
      return "','";
    } else if (last.kind() == Kind.WORD && !third.is("at") && literalOf(last.value()) != null) {
      return literalOf(last.value());
    }
    return arrayOfConstants(token.value());
  }

  /** An array of labels is planned with them, each once and in order. */
  private @Nullable String arrayOfConstants(String value) {
    if (!value.startsWith("{") || !value.endsWith("}")) {
      return null;
    }
    var elements = new TreeSet<String>();
    for (String element : ELEMENTS.split(value.substring(1, value.length() - 1))) {
      if (!constants.contains(CharMatcher.is('"').trimFrom(element))) {
        return null;
      }
      elements.add(element);
    }
    return "'{" + String.join(",", elements).replace("'", "''") + "}'";
  }

  private static @Nullable String literalOf(String type) {
    return TYPES_OF_ONE.contains(type) ? "'1'" : OF_TYPE.get(type);
  }

  private static boolean isWords(String value) {
    return !value.isEmpty()
        && Character.isLetter(value.charAt(0))
        && !OF_UUIDS.matchesAllOf(value)
        && (value.length() > Names.MAX_BYTES
            || !WORDS_OF_OTHER_TYPES.contains(Ascii.toLowerCase(value.strip())));
  }

  private void constant(boolean spaced, String planned) {
    pieces.add(new Piece(spaced, null, planned, 0, null));
  }

  private void keep(Token token, boolean spaced) {
    String text = textOf(token);
    pieces.add(new Piece(spaced, text, text, 0, null));
  }

  private String textOf(Token token) {
    return token.kind() == Kind.PUNCTUATION
        ? token.value()
        : sql.substring(token.start(), token.end());
  }

  /** The client's parameters keep their order, and the constants are numbered after them. */
  private Template print() {
    var ofClient = new TreeMap<Integer, Integer>();
    for (Piece piece : pieces) {
      if (piece.planned() == null && piece.parameter() >= 0) {
        ofClient.put(piece.parameter(), 0);
      }
    }
    List<Integer> parameters = new ArrayList<>(ofClient.keySet());
    for (int i = 0; i < parameters.size(); i++) {
      ofClient.put(parameters.get(i), i + 1);
    }
    // An expression in GROUP BY or DISTINCT must stay equal to the output that repeats it.
    Map<String, Integer> twins = new HashMap<>();
    var shown = new StringBuilder();
    var plannable = new StringBuilder();
    int constantsShown = parameters.size();
    for (Piece piece : pieces) {
      if (piece.spaced()) {
        shown.append(' ');
        plannable.append(' ');
      }
      Integer number = piece.planned() == null ? ofClient.get(piece.parameter()) : null;
      if (piece.shown() != null) {
        shown.append(piece.shown());
      } else {
        shown.append('$').append(number == null ? ++constantsShown : number);
      }
      if (piece.planned() != null) {
        plannable.append(piece.planned());
        continue;
      }
      if (number == null && groups && piece.twin() != null) {
        number = twins.putIfAbsent(piece.twin(), parameters.size() + 1);
      }
      if (number == null) {
        parameters.add(piece.parameter());
        number = parameters.size();
      }
      // A string may touch a word, and a parameter may not.
      plannable.append(" $").append(number).append(' ');
    }
    return Math.max(shown.length(), plannable.length()) >= Template.MOST_CHARACTERS
        ? new Template(
            Names.clip(shown.toString(), Template.MOST_CHARACTERS / 16) + "...",
            "",
            List.of(),
            List.of())
        : new Template(
            shown.toString(),
            plannable.toString(),
            List.copyOf(parameters),
            List.copyOf(relations));
  }
}
