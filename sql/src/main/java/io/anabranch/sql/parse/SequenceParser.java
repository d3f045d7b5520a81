package io.anabranch.sql.parse;

import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SequenceOptions;
import io.anabranch.sql.syntax.SequenceOptions.Option;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;

/** Reads the statements about sequences, each after the word SEQUENCE. */
final class SequenceParser {
  private final Tokens in;
  private final Map<Option, OptionalLong> numbers = new EnumMap<>(Option.class);

  SequenceParser(Tokens in) {
    this.in = in;
  }

  Ddl create() {
    boolean ifNotExists = in.accept("if", "not", "exists");
    return new Ddl.CreateSequence(in.relation(), ifNotExists, options(false));
  }

  Ddl alter() {
    boolean ifExists = in.accept("if", "exists");
    RelationName name = in.relation();
    in.refuse("SET SCHEMA", "SET LOGGED", "SET UNLOGGED");
    in.require(!in.atStatementEnd());
    return in.accept("rename", "to")
        ? new Ddl.RenameSequence(name, ifExists, in.name())
        : new Ddl.AlterSequence(name, ifExists, options(false));
  }

  Ddl drop() {
    boolean ifExists = in.accept("if", "exists");
    return new Ddl.DropSequence(in.list(in::relation), ifExists, in.cascade());
  }

  /** Reads what follows AS IDENTITY. */
  SequenceOptions ofIdentity() {
    return in.at("(") ? in.parenthesized(() -> options(true)) : SequenceOptions.NONE;
  }

  private SequenceOptions options(boolean ofIdentity) {
    TypeName type = null;
    RelationName name = null;
    List<String> owner = null;
    in.require(!in.at(")"));
    while (in.at(Token.Kind.WORD)) {
      in.refuse("CYCLE");
      if (ofIdentity) {
        in.refuse("OWNED BY", "RESTART", "AS");
      }
      if (in.accept("as")) {
        type = new TypeParser(in).type();
      } else if (ofIdentity && in.accept("sequence", "name")) {
        name = in.relation();
      } else if (in.accept("owned", "by")) {
        owner = owner();
      } else if (!in.accept("no", "cycle")) {
        number();
      }
    }
    return new SequenceOptions(Map.copyOf(numbers), type, name, owner);
  }

  private List<String> owner() {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(in.label());
    } while (parts.size() < 3 && in.accept("."));
    if (parts.equals(List.of("none"))) {
      return List.of();
    }
    in.require(parts.size() > 1);
    return List.copyOf(parts);
  }

  private void number() {
    boolean none = in.accept("no");
    in.require(
        in.atAny("minvalue", "maxvalue")
            || (!none && in.atAny("start", "increment", "cache", "restart")));
    Option option = Option.valueOf(in.label().toUpperCase(Locale.ROOT));
    boolean linked =
        option == Option.INCREMENT
            ? in.accept("by")
            : (option == Option.START || option == Option.RESTART) && in.accept("with");
    boolean bare =
        none
            || (option == Option.RESTART
                && !linked
                && (in.atStatementEnd() || in.at(Token.Kind.WORD)));
    if (numbers.put(option, bare ? OptionalLong.empty() : OptionalLong.of(in.integer())) != null) {
      throw Tokens.syntaxError("conflicting or redundant options");
    }
  }
}
