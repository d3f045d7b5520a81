package io.anabranch.sql.parse;

import com.google.common.base.Ascii;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
          call checkpoint cluster import
          listen load merge notify reassign refresh reindex security
          unlisten
          """);

  private static final Pattern NAME_PART =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([^\\s.\"]++))\\s*+(\\.|$)");

  private Parser() {}

  /** Parses statements separated by semicolons. Empty ones are left out. */
  public static List<Parsed> parse(String sql) {
    return parse(sql, _ -> {});
  }

  /**
   * Parses statements, and keeps telling how many tokens it has read to one who may refuse more.
   */
  public static List<Parsed> parse(String sql, LongConsumer growth) {
    Tokens in = new Tokens(sql, growth);
    List<Parsed> statements = new ArrayList<>();
    while (!in.at(Token.Kind.END)) {
      if (!in.accept(";")) {
        statements.add(in.statement(() -> statement(in)));
      }
    }
    return List.copyOf(statements);
  }

  /** A query that becomes part of another, with what it adds to that one's nesting and tokens. */
  public record Part(Query query, int depth, long tokens) {}

  public static Part parsePart(String sql) {
    Tokens in = new Tokens(sql);
    Query query = new QueryParser(in).query();
    in.require(in.at(Token.Kind.END));
    return new Part(query, in.deepest(), in.size());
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

  /** Reads a relation's name from a string, where it needs no quotes to be a keyword. */
  public static RelationName parseRelation(String text, String database) {
    List<String> parts = new ArrayList<>();
    Matcher part = NAME_PART.matcher(text);
    for (boolean more = true; more; more = !part.group(3).isEmpty()) {
      if (!part.find() || parts.size() == 3) {
        throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax");
      }
      String name =
          part.group(1) == null
              ? Ascii.toLowerCase(part.group(2))
              : part.group(1).replace("\"\"", "\"");
      parts.add(Names.clip(name, Names.MAX_BYTES));
    }
    if (parts.size() == 3 && !parts.removeFirst().equals(database)) {
      throw SqlException.unsupported("a reference to another database");
    }
    return new RelationName(parts.size() == 1 ? null : parts.getFirst(), parts.getLast());
  }

  private static Statement statement(Tokens in) {
    if (QueryParser.isNext(in) || in.at("(")) {
      return new QueryParser(in).statement();
    }
    in.require(in.at(Token.Kind.WORD));
    Token first = in.next();
    return new DumpParser(in).after(first.value()).orElseGet(() -> statement(first, in));
  }

  private static Statement statement(Token first, Tokens in) {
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
      case "lock" -> new SessionParser(in).lock();
      case "prepare" -> prepare(in);
      case "execute" ->
          new SessionStatement.Execute(
              in.name(), in.at("(") ? in.parenthesizedList(new TermParser(in)::term) : List.of());
      case "deallocate" -> new SessionParser(in).deallocate();
      case "declare" -> new CursorParser(in).declare();
      case "fetch", "move" -> new CursorParser(in).fetch(first.is("move"));
      case "close" ->
          in.accept("all")
              ? new SessionStatement.CloseAll()
              : new SessionStatement.Close(in.name());
      case String word when word.equals("unlisten") && in.accept("*") ->
          new SessionStatement.UnlistenAll();
      case "vacuum" -> new SessionParser(in).tidy("VACUUM");
      case "analyze", "analyse" -> new SessionParser(in).tidy("ANALYZE");
      case "explain" -> explain(in);
      case String word when OTHER_STATEMENTS.contains(word) ->
          throw SqlException.unsupported(word.toUpperCase(Locale.ROOT));
      default -> throw in.unexpected(first);
    };
  }

  private static Statement prepare(Tokens in) {
    if (in.at("transaction") && in.peek(1).kind() == Token.Kind.STRING) {
      throw SqlException.unsupported("a prepared transaction");
    }
    String name = in.name();
    List<TypeName> types = in.at("(") ? in.parenthesizedList(new TypeParser(in)::type) : List.of();
    in.expect("as");
    in.require(QueryParser.isNext(in) || in.atAny("(", "insert", "update", "delete"));
    return new SessionStatement.Prepare(name, types, in.statement(() -> statement(in)));
  }

  private static Statement explain(Tokens in) {
    boolean analyze =
        in.acceptAny("analyze", "analyse")
            || in.accept("(", "analyze", ")")
            || in.accept("(", "analyze", "true", ")");
    if (in.atAny("verbose", "(")) {
      throw SqlException.unsupported("EXPLAIN with any option but ANALYZE");
    }
    in.refuse("EXECUTE");
    in.require(QueryParser.isNext(in) || in.atAny("insert", "update", "delete"));
    return new SessionStatement.Explain(statement(in), analyze);
  }
}
