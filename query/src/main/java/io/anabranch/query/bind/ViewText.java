package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.type.Identifiers;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A view's text while it is written. */
final class ViewText {
  private final List<ViewPart> parts = new ArrayList<>();
  private final Map<Integer, String> strings = new HashMap<>();

  ViewText add(ViewPart part) {
    if (parts.size() == Parser.MAX_TOKENS) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "the view's query is too large");
    }
    parts.add(part);
    return this;
  }

  ViewText add(String sql) {
    return add(new ViewPart.Words(sql));
  }

  ViewText name(String name) {
    return add(Identifiers.quote(name));
  }

  void string(String value) {
    strings.put(parts.size(), value);
    add(SqlPrinter.literal(value));
  }

  /** Writes items between commas, after a start that is left out if there are none. */
  <T> void list(String start, List<T> items, Consumer<T> writer) {
    list(start, ", ", items, writer);
  }

  <T> void list(String start, String separator, List<T> items, Consumer<T> writer) {
    for (int i = 0; i < items.size(); i++) {
      add(i == 0 ? start : separator);
      writer.accept(items.get(i));
    }
  }

  /** Writes names in parentheses, if there are any. */
  void names(List<String> names) {
    list("(", names, this::name);
    add(names.isEmpty() ? "" : ")");
  }

  void parenthesized(Runnable inside) {
    add("(");
    inside.run();
    add(")");
  }

  List<ViewPart> parts() {
    return Collections.unmodifiableList(parts);
  }

  /** Returns the value of a part that is a quoted string. */
  Optional<String> stringAt(int position) {
    return Optional.ofNullable(strings.get(position));
  }

  /** Joins the words that follow each other. */
  static List<ViewPart> compact(List<ViewPart> parts) {
    List<ViewPart> joined = new ArrayList<>();
    var words = new StringBuilder();
    for (ViewPart part : parts) {
      if (part instanceof ViewPart.Words(String sql)) {
        words.append(sql);
      } else {
        joined.add(new ViewPart.Words(words.toString()));
        joined.add(part);
        words.setLength(0);
      }
    }
    joined.add(new ViewPart.Words(words.toString()));
    joined.removeIf(new ViewPart.Words("")::equals);
    return joined;
  }
}
