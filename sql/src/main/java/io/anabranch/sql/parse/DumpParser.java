package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Statement;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the statements of a dump that concern nothing which is kept here, and change no answer. */
record DumpParser(Tokens in) {
  private static final String NO_PRIVILEGES =
      "privileges are not kept: whoever may connect may read and write every table";

  /** The most tokens that are looked at for an object's name and the action after it. */
  private static final int LOOK_AHEAD = 12;

  private static final Pattern UPKEEP =
      Pattern.compile(
          "(owner to|cluster on|replica identity|set \\() .*|alter (?:column )?\\S+ (set (?:statistics|storage|compression|\\()) .*");

  /** Reads the rest of the statement if it is one of those, and otherwise nothing. */
  Optional<Statement> after(String verb) {
    return Optional.ofNullable(
        switch (verb) {
          case "grant", "revoke" -> skip(upper(verb), upper(verb), NO_PRIVILEGES);
          case "alter" -> alter();
          case "create" ->
              in.accept("extension")
                  ? extension()
                  : in.at("statistics") ? skip("CREATE STATISTICS") : null;
          case "drop" ->
              in.atAny("extension", "statistics") ? skip("DROP " + upper(in.peek().value())) : null;
          case "comment" -> comment();
          default -> null;
        });
  }

  private @Nullable Ddl comment() {
    if (in.at("on", "extension") || in.at("on", "schema")) {
      return skip("COMMENT", "COMMENT ON " + upper(in.peek(1).value()), null);
    }
    // A table or its schema may be called domain too.
    return in.at("on", "constraint")
            && in.peek(4).is("domain")
            && !in.peek(5).is("is")
            && !in.peek(5).is(".")
        ? skip("COMMENT", "a comment on a domain's constraint", null)
        : null;
  }

  private @Nullable Ddl alter() {
    if (in.at("default", "privileges")) {
      return skip("ALTER DEFAULT PRIVILEGES", "ALTER DEFAULT PRIVILEGES", NO_PRIVILEGES);
    }
    if (!in.atAny("table", "sequence", "view", "type", "domain", "schema", "index", "statistics")) {
      return null;
    }
    int name = in.peek(1).is("only") ? 2 : 1;
    int first = name + (in.peek(name + 1).is(".") ? 3 : 1);
    Matcher action =
        UPKEEP.matcher(
            IntStream.range(0, LOOK_AHEAD)
                .mapToObj(in::peek)
                .takeWhile(token -> !token.is(";") && token.kind() != Token.Kind.END)
                .skip(first)
                .map(token ->
                    (token.kind() == Token.Kind.WORD || token.is("(")) ? token.value() : "?")
                .collect(Collectors.joining(" ")));
    if (!action.matches()) {
      return null;
    }
    String tag = "ALTER " + upper(in.peek().value());
    var skipped =
        new Ddl.Skipped(
            tag,
            tag
                + " ... "
                + upper(
                    Objects.requireNonNullElse(action.group(1), action.group(2)).replace(" (", "")),
            null);
    // A second action would be skipped with the first.
    for (int depth = 0; !in.atStatementEnd(); in.next()) {
      depth += in.at("(") ? 1 : in.at(")") ? -1 : 0;
      if ((depth == 0 && in.at(","))
          || (depth > 0 && in.atAny("placement", "shard_key", "check_option"))) {
        throw SqlException.unsupported(skipped.construct());
      }
    }
    return skipped;
  }

  private Ddl extension() {
    in.accept("if", "not", "exists");
    String name = in.name();
    in.accept("with");
    if (in.accept("schema")) {
      in.name();
    }
    in.refuse("VERSION");
    in.accept("cascade");
    return new Ddl.CreateExtension(name);
  }

  private Ddl skip(String tag) {
    return skip(tag, tag, null);
  }

  private Ddl skip(String tag, String construct, @Nullable String warning) {
    while (!in.atStatementEnd()) {
      in.next();
    }
    return new Ddl.Skipped(tag, construct, warning);
  }

  private static String upper(String words) {
    return words.toUpperCase(Locale.ROOT);
  }
}
