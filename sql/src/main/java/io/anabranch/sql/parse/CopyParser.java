package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Reads COPY after its first word, with options in either of PostgreSQL's two syntaxes. */
final class CopyParser {
  private static final String ALL_COLUMNS = "*";
  private static final Set<String> KNOWN =
      Names.words(
          "format delimiter null header quote escape force_quote force_not_null force_null encoding freeze");
  private static final List<String> CSV_ONLY =
      List.of("quote", "escape", "force_quote", "force_not_null", "force_null");

  private final Tokens in;
  private final Map<String, List<String>> options = new HashMap<>();

  CopyParser(Tokens in) {
    this.in = in;
  }

  Copy copy() {
    if (in.at("(")) {
      Query query = in.parenthesized(new QueryParser(in)::query);
      in.expect("to");
      return new Copy.QueryOut(query, options(false));
    }
    RelationName table = in.relation();
    List<String> columns = in.optionalNames();
    if (in.accept("from")) {
      return new Copy.In(table, columns, options(true));
    }
    in.expect("to");
    return new Copy.TableOut(table, columns, options(false));
  }

  private Copy.Options options(boolean loading) {
    if (in.at(Token.Kind.STRING) || in.at("program")) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY with a file or a program on the server is not supported",
          null,
          "Use STDIN or STDOUT, as psql's \\copy does.");
    }
    in.require(in.acceptAny("stdin", "stdout"));
    in.accept("with");
    if (in.accept("(")) {
      do {
        put(in.label(), in.atAny(",", ")") ? List.of("true") : values());
      } while (in.accept(","));
      in.expect(")");
    } else {
      while (!in.atStatementEnd() && !in.at("where")) {
        oldStyleOption();
      }
    }
    if (in.at("where")) {
      throw SqlException.unsupported("COPY ... WHERE");
    }
    return checked(loading);
  }

  private List<String> values() {
    if (in.at("(")) {
      return in.optionalNames();
    }
    in.require(!in.at(Token.Kind.PUNCTUATION));
    return List.of(in.next().value());
  }

  private void oldStyleOption() {
    if (in.atAny("csv", "binary")) {
      put("format", List.of(in.next().value()));
    } else if (in.atAny("header", "freeze")) {
      put(in.next().value(), List.of("true"));
    } else if (in.accept("force", "quote")) {
      put("force_quote", in.accept("*") ? List.of(ALL_COLUMNS) : in.list(in::name));
    } else if (in.accept("force", "not", "null")) {
      put("force_not_null", in.list(in::name));
    } else if (in.accept("force", "null")) {
      put("force_null", in.list(in::name));
    } else {
      String name = in.label();
      in.accept("as");
      put(name, List.of(in.string()));
    }
  }

  private void put(String name, List<String> values) {
    if (!KNOWN.contains(name)) {
      throw Tokens.syntaxError("option \"" + name + "\" not recognized");
    }
    if (options.put(name, values) != null) {
      throw Tokens.syntaxError("conflicting or redundant options");
    }
  }

  private Copy.Options checked(boolean loading) {
    Copy.Format format =
        switch (text("format", "text")) {
          case "text" -> Copy.Format.TEXT;
          case "csv" -> Copy.Format.CSV;
          case "binary" -> Copy.Format.BINARY;
          case String other -> throw invalid("COPY format \"" + other + "\" not recognized");
        };
    boolean csv = format == Copy.Format.CSV;
    if (!csv) {
      forbid(CSV_ONLY, "outside CSV mode");
    }
    if (format == Copy.Format.BINARY) {
      forbid(List.of("delimiter", "null", "header"), "in BINARY mode");
    }
    forbid(
        loading ? List.of("force_quote") : List.of("force_not_null", "force_null"),
        loading ? "in COPY FROM" : "in COPY TO");
    if (!text("encoding", "utf8").matches("(?i)utf-?8|unicode")) {
      throw SqlException.unsupported("a COPY encoding other than UTF8");
    }
    char delimiter = character("delimiter", csv ? ',' : '\t');
    char quote = character("quote", '"');
    String nullText = text("null", csv ? "" : "\\N");
    checkMarks(csv, delimiter, quote, nullText);
    boolean quoteAll = columns("force_quote").equals(List.of(ALL_COLUMNS));
    return new Copy.Options(
        format,
        delimiter,
        nullText,
        header(loading),
        quote,
        character("escape", quote),
        quoteAll,
        quoteAll ? List.of() : columns("force_quote"),
        columns("force_not_null"),
        columns("force_null"));
  }

  private static void checkMarks(boolean csv, char delimiter, char quote, String nullText) {
    if ((delimiter + nullText).chars().anyMatch(c -> c == '\n' || c == '\r')) {
      throw invalid("COPY delimiter and null representation cannot use newline or carriage return");
    }
    if (csv ? delimiter == quote : String.valueOf(delimiter).matches("[\\\\.a-z0-9]")) {
      throw invalid("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    if (nullText.indexOf(delimiter) >= 0 || (csv && nullText.indexOf(quote) >= 0)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY delimiter and quote must not appear in the NULL specification");
    }
  }

  private Copy.Header header(boolean loading) {
    return switch (text("header", "false").toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> Copy.Header.PRESENT;
      case "false", "off", "0" -> Copy.Header.NONE;
      case "match" -> {
        if (!loading) {
          throw SqlException.unsupported("HEADER MATCH in COPY TO");
        }
        yield Copy.Header.MATCHED;
      }
      default -> throw Tokens.syntaxError("header requires a Boolean value or \"match\"");
    };
  }

  private void forbid(List<String> names, String place) {
    for (String name : names) {
      if (options.containsKey(name)) {
        throw SqlException.unsupported("COPY " + name + " " + place);
      }
    }
  }

  private char character(String name, char otherwise) {
    String text = text(name, String.valueOf(otherwise));
    if (text.getBytes(StandardCharsets.UTF_8).length != 1) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
    }
    return text.charAt(0);
  }

  private String text(String name, String otherwise) {
    return String.join(",", options.getOrDefault(name, List.of(otherwise)));
  }

  private List<String> columns(String name) {
    return options.getOrDefault(name, List.of());
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
