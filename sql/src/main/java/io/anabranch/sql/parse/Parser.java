package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Reads SQL text. What PostgreSQL has and Anabranch lacks is refused with 0A000, by name. */
public final class Parser {
  /** The most characters in one text. */
  public static final int MAX_LENGTH = 16 << 20;

  /** The most tokens in one text, which bounds the memory of its tree. */
  public static final int MAX_TOKENS = 1_000_000;

  /** The deepest nesting, which bounds the stack of everything that walks the tree. */
  public static final int MAX_DEPTH = 200;

  private static final Set<String> OTHER_STATEMENTS =
      Names.words(
          """
          analyse analyze call checkpoint close cluster declare execute fetch grant import
          listen load lock merge move notify prepare reassign refresh reindex revoke security
          unlisten vacuum
          """);

  private Parser() {}

  /** Parses statements separated by semicolons. Empty ones are left out. */
  public static List<Parsed> parse(String sql) {
    Tokens in = new Tokens(sql);
    List<Parsed> statements = new ArrayList<>();
    while (!in.at(Token.Kind.END)) {
      if (!in.accept(";")) {
        statements.add(in.statement(() -> statement(in)));
      }
    }
    return List.copyOf(statements);
  }

  /** Parses one expression. */
  public static Term parseTerm(String sql) {
    Tokens in = new Tokens(sql);
    Term term = new TermParser(in).term();
    in.require(in.at(Token.Kind.END));
    return term;
  }

  /** Parses the name of a type. */
  public static TypeName parseType(String sql) {
    Tokens in = new Tokens(sql);
    TypeName type = new TypeParser(in).type();
    in.require(in.at(Token.Kind.END));
    return type;
  }

  private static Statement statement(Tokens in) {
    if (QueryParser.isNext(in) || in.at("(")) {
      return new QueryParser(in).query();
    }
    in.require(in.at(Token.Kind.WORD));
    Token first = in.next();
    return switch (first.value()) {
      case "insert" -> new WriteParser(in).insert();
      case "update" -> new WriteParser(in).update();
      case "delete" -> new WriteParser(in).delete();
      case "truncate" -> new WriteParser(in).truncate();
      case "copy" -> new CopyParser(in).copy();
      case "create" -> new DdlParser(in).create();
      case "alter" -> new DdlParser(in).alter();
      case "drop" -> new DdlParser(in).drop();
      case "comment" -> new CommentParser(in).comment();
      case "do" -> new EnumParser(in).block();
      case "begin" -> new SessionParser(in).begin();
      case "start" -> new SessionParser(in).start();
      case "commit", "end" -> new SessionParser(in).commit();
      case "rollback", "abort" -> new SessionParser(in).rollback();
      case "savepoint" -> new SessionStatement.Savepoint(in.name());
      case "release" -> new SessionParser(in).release();
      case "set" -> new SessionParser(in).set();
      case "reset" -> new SessionParser(in).reset();
      case "show" -> new SessionParser(in).show();
      case "discard" -> new SessionParser(in).discard();
      case "deallocate" -> new SessionParser(in).deallocate();
      case String word when word.equals("close") && in.accept("all") ->
          new SessionStatement.CloseAll();
      case String word when word.equals("unlisten") && in.accept("*") ->
          new SessionStatement.UnlistenAll();
      case "explain" -> explain(in);
      case String word when OTHER_STATEMENTS.contains(word) ->
          throw SqlException.unsupported(word.toUpperCase(Locale.ROOT));
      default -> throw in.unexpected(first);
    };
  }

  private static Statement explain(Tokens in) {
    if (in.atAny("analyze", "analyse", "verbose", "(")) {
      throw SqlException.unsupported("EXPLAIN with options");
    }
    in.require(QueryParser.isNext(in) || in.atAny("insert", "update", "delete"));
    return new SessionStatement.Explain(statement(in));
  }
}
