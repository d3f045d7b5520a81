package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.ViewPrinter;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fixes the meaning of a view's quoted strings. One that stands for an enum's value follows that
 * value's renames, and one that stands for a time is read in the creator's zone and at that moment.
 *
 * <p>A string takes its type from its place just as a parameter does. So for each string that could
 * be of either kind, the query is bound with a parameter there.
 */
final class ViewLiterals {
  /** Bounds the time that those bindings take together. */
  private static final long MOST_CHARACTERS = 100_000_000;

  /** A brace, which may follow the bounds. */
  private static final Pattern ARRAY_START = Pattern.compile("\\s*+(\\[[^=]*+=\\s*+)?\\{");

  private final Schema schema;
  private final Environment environment;
  private final List<String> columns;
  private final ViewText text;
  private final Set<String> labels;
  private long characters;

  ViewLiterals(Schema schema, Environment environment, List<String> columns, ViewText text) {
    this.schema = schema;
    this.environment = environment;
    this.columns = columns;
    this.text = text;
    this.labels =
        schema.types().stream()
            .flatMap(type -> type.labels().stream())
            .map(EnumType.Label::text)
            .collect(Collectors.toSet());
  }

  List<ViewPart> fixed() {
    var fixed = new ViewText();
    for (int i = 0; i < text.parts().size(); i++) {
      String value =
          text.stringAt(i)
              .filter(each -> labels.contains(each) || looksLikeArray(each) || looksLikeTime(each))
              .orElse(null);
      if (value == null) {
        fixed.add(text.parts().get(i));
      } else {
        write(value, typeAt(i), fixed);
      }
    }
    return fixed.parts();
  }

  private void write(String value, Type type, ViewText out) {
    switch (type.scalar().kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          out.string((String) evaluate(Typing.cast(read(value, type), Type.TEXT)));
      case ENUM -> {
        long id = type.scalar().asEnum().id();
        Consumer<@Nullable Object> writer =
            each ->
                out.add(
                    each instanceof EnumType.Label label
                        ? new ViewPart.EnumValue(id, label.id())
                        : new ViewPart.Words("NULL"));
        Object meant = evaluate(read(value, type));
        if (meant instanceof ArrayValue array) {
          if (!array.equals(ArrayValue.of(array.elements()))) {
            throw SqlException.unsupported(
                "a view with an array of an enum that does not start at 1");
          }
          out.add("CAST(ARRAY[").list("", array.elements(), writer);
          out.add("] AS ").add(new ViewPart.NamedType(id)).add("[])");
        } else {
          writer.accept(meant);
        }
      }
      default -> out.string(value);
    }
  }

  private Type typeAt(int position) {
    List<ViewPart> probe = new ArrayList<>(text.parts());
    probe.set(position, new ViewPart.Words("$1"));
    String sql = new ViewPrinter(schema).query(probe, columns);
    characters += sql.length();
    if (characters > MOST_CHARACTERS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the view's query has too many times and values of enums for its length");
    }
    Binding binding = SchemaOnly.binding(schema, 1);
    try {
      var _ =
          QueryBinder.bind(
              (Query) Parser.parse(sql).getFirst().statement(),
              new Names(binding).inner(),
              List.of());
    } catch (SqlException e) {
      // A result may no longer match its key of GROUP BY, but the parameter has its type by then.
      Binder.checkCancelled();
    }
    return binding
        .parameters()
        .inferred(0)
        .map(type -> binding.arrayParameters().isEmpty() || type.isArray() ? type : type.array())
        .orElse(Type.TEXT);
  }

  private static boolean looksLikeArray(String value) {
    return ARRAY_START.matcher(value).lookingAt();
  }

  private boolean looksLikeTime(String value) {
    try {
      var _ = evaluate(read(value, Type.TIMESTAMPTZ));
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static Expr read(String value, Type type) {
    return Typing.cast(Exprs.literal(value), type);
  }

  private Object evaluate(Expr expr) {
    return Objects.requireNonNull(Evaluator.constant(expr, List.of(), environment));
  }
}
