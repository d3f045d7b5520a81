package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.ForeignKey.Action;
import io.anabranch.model.schema.ForeignKey.Timing;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one foreign key, from REFERENCES on. */
final class ReferenceParser {
  private final Tokens in;
  private @Nullable Action onUpdate;
  private @Nullable Action onDelete;
  private List<String> setOnDelete = List.of();

  ReferenceParser(Tokens in) {
    this.in = in;
  }

  Ddl.References references(@Nullable String name, List<String> columns) {
    in.expect("references");
    RelationName parent = in.relation();
    List<String> referenced = in.optionalNames();
    in.refuse("MATCH PARTIAL");
    boolean matchFull = !in.accept("match", "simple") && in.accept("match", "full");
    while (in.accept("on")) {
      if (onUpdate == null && in.accept("update")) {
        onUpdate = action();
        if (in.at("(")) {
          throw SqlException.unsupported("a list of columns in ON UPDATE");
        }
      } else {
        in.require(onDelete == null && in.accept("delete"));
        boolean sets = in.at("set");
        onDelete = action();
        setOnDelete = sets ? in.optionalNames() : List.of();
      }
    }
    var options =
        new ForeignKey.Options(
            matchFull,
            Objects.requireNonNullElse(onUpdate, Action.NO_ACTION),
            Objects.requireNonNullElse(onDelete, Action.NO_ACTION),
            timing());
    return new Ddl.References(name, columns, parent, referenced, setOnDelete, options, true);
  }

  /** Reads DEFERRABLE and INITIALLY, in either order, as far as they are there. */
  Timing timing() {
    boolean never = in.accept("not", "deferrable");
    boolean deferrable = !never && in.accept("deferrable");
    boolean deferred = !in.accept("initially", "immediate") && in.accept("initially", "deferred");
    if (!never && !deferrable) {
      never = in.accept("not", "deferrable");
      deferrable = !never && in.accept("deferrable");
    }
    if (never && deferred) {
      throw Tokens.syntaxError("constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    }
    return deferred
        ? Timing.INITIALLY_DEFERRED
        : deferrable ? Timing.INITIALLY_IMMEDIATE : Timing.NOT_DEFERRABLE;
  }

  private Action action() {
    for (Action action : Action.values()) {
      if (in.accept(action.sql().toLowerCase(Locale.ROOT).split(" "))) {
        return action;
      }
    }
    throw in.unexpected();
  }
}
