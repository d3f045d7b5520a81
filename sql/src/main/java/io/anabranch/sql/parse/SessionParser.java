package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.SessionStatement.Begin;
import io.anabranch.sql.syntax.SessionStatement.Commit;
import io.anabranch.sql.syntax.SessionStatement.Deallocate;
import io.anabranch.sql.syntax.SessionStatement.Discard;
import io.anabranch.sql.syntax.SessionStatement.Isolation;
import io.anabranch.sql.syntax.SessionStatement.Modes;
import io.anabranch.sql.syntax.SessionStatement.Release;
import io.anabranch.sql.syntax.SessionStatement.Reset;
import io.anabranch.sql.syntax.SessionStatement.Rollback;
import io.anabranch.sql.syntax.SessionStatement.RollbackTo;
import io.anabranch.sql.syntax.SessionStatement.SetSetting;
import io.anabranch.sql.syntax.SessionStatement.SetTransaction;
import io.anabranch.sql.syntax.SessionStatement.Show;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads transaction control and settings, each after its first word. */
final class SessionParser {
  private final Tokens in;

  SessionParser(Tokens in) {
    this.in = in;
  }

  SessionStatement begin() {
    in.acceptAny("work", "transaction");
    return new Begin("BEGIN", modes());
  }

  SessionStatement start() {
    in.expect("transaction");
    return new Begin("START TRANSACTION", modes());
  }

  SessionStatement commit() {
    ending();
    return new Commit(chain());
  }

  SessionStatement rollback() {
    ending();
    return in.accept("to") ? new RollbackTo(savepoint()) : new Rollback(chain());
  }

  SessionStatement release() {
    return new Release(savepoint());
  }

  SessionStatement reset() {
    return new Reset(in.accept("all") ? null : setting());
  }

  SessionStatement show() {
    return new Show(in.accept("all") ? null : setting());
  }

  SessionStatement discard() {
    in.require(in.atAny("all", "plans", "sequences", "temp", "temporary"));
    return new Discard(
        in.accept("temporary") ? "TEMP" : in.next().value().toUpperCase(Locale.ROOT));
  }

  SessionStatement tidy(String tag) {
    if (in.at("(")) {
      var _ = in.parenthesizedList(() -> in.label() + (in.atAny(",", ")") ? "" : value()));
    }
    for (String option :
        tag.equals("VACUUM")
            ? List.of("full", "freeze", "verbose", "analyze", "analyse")
            : List.of("verbose")) {
      in.accept(option);
    }
    return new SessionStatement.Tidy(
        tag,
        in.atStatementEnd()
            ? List.of()
            : in.list(() -> Map.entry(in.relation(), in.optionalNames())));
  }

  SessionStatement lock() {
    in.accept("table");
    in.accept("only");
    List<RelationName> tables = in.list(in::relation);
    if (!in.accept("in", "access", "share", "mode")) {
      throw SqlException.unsupported("LOCK in any mode but ACCESS SHARE");
    }
    in.accept("nowait");
    return new SessionStatement.Lock(tables);
  }

  SessionStatement deallocate() {
    in.accept("prepare");
    return new Deallocate(in.accept("all") ? null : in.name());
  }

  SessionStatement set() {
    in.refuse("TRANSACTION SNAPSHOT");
    if (in.accept("constraints")) {
      List<RelationName> names = in.accept("all") ? List.of() : in.list(in::relation);
      in.require(in.atAny("deferred", "immediate"));
      return new SessionStatement.SetConstraints(names, in.next().is("deferred"));
    }
    if (in.accept("session", "characteristics", "as", "transaction")) {
      return new SetTransaction(modes(), true);
    }
    boolean local = in.accept("local");
    if (!local && !in.at("session", "authorization")) {
      in.accept("session");
    }
    if (in.accept("transaction")) {
      return new SetTransaction(modes(), false);
    }
    if (in.accept("schema")) {
      return new SetSetting("search_path", value(), local);
    }
    if (in.accept("names")) {
      return new SetSetting("client_encoding", value(), local);
    }
    if (in.accept("time", "zone", "interval")) {
      return new SetSetting("timezone", "interval '" + zoneInterval() + "'", local);
    }
    boolean keywordForm =
        in.at("time", "zone") || in.at("session", "authorization") || in.at("role");
    String name = setting();
    in.require(in.acceptAny("to", "=") || keywordForm);
    boolean toDefault = in.accept("default") || (name.equals("timezone") && in.accept("local"));
    return new SetSetting(name, toDefault ? null : String.join(", ", in.list(this::value)), local);
  }

  private String zoneInterval() {
    String offset = in.string();
    if (offset.contains(":") && in.accept("hour", "to", "minute")) {
      return offset;
    }
    if (offset.matches("[+-]?\\d+") && !in.peek(1).is("to") && in.accept("hour")) {
      return offset + " hours";
    }
    in.refuse("HOUR");
    return offset;
  }

  private String setting() {
    if (in.accept("time", "zone")) {
      return "timezone";
    }
    if (in.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (in.accept("session", "authorization")) {
      return "session_authorization";
    }
    return in.relation().toString().toLowerCase(Locale.ROOT);
  }

  private String value() {
    return in.peek().isLabel() || in.at(Token.Kind.STRING) ? in.next().value() : in.number();
  }

  private String savepoint() {
    in.accept("savepoint");
    return in.name();
  }

  private void ending() {
    in.acceptAny("work", "transaction");
    if (in.at("prepared")) {
      throw SqlException.unsupported("a prepared transaction");
    }
  }

  private boolean chain() {
    return !in.accept("and", "no", "chain") && in.accept("and", "chain");
  }

  private Modes modes() {
    Isolation isolation = null;
    Boolean readOnly = null;
    while (!in.atStatementEnd()) {
      in.refuse("DEFERRABLE");
      if (in.accept("isolation", "level")) {
        isolation = isolation();
      } else if (in.accept("read", "only")) {
        readOnly = true;
      } else if (in.accept("read", "write")) {
        readOnly = false;
      } else {
        in.expect("not", "deferrable");
      }
      in.require(!(in.accept(",") && in.atStatementEnd()));
    }
    return new Modes(isolation, readOnly);
  }

  private Isolation isolation() {
    if (in.accept("serializable")) {
      return Isolation.SERIALIZABLE;
    }
    if (in.accept("repeatable", "read")) {
      return Isolation.REPEATABLE_READ;
    }
    if (in.accept("read", "uncommitted")) {
      return Isolation.READ_UNCOMMITTED;
    }
    in.expect("read", "committed");
    return Isolation.READ_COMMITTED;
  }
}
