package io.anabranch.catalog.state;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.anabranch.api.Json;
import io.anabranch.api.Role;
import io.anabranch.model.schema.Schema;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/**
 * Takes the values of rows out of an answer, for a user who may run no SQL, or who may see only
 * masked values. Every answer and error of the API passes here, so an endpoint may hold such values
 * only in a field named {@code key}, in a {@code reason} beside a {@code rule}, or in a text after
 * one of this class's phrases.
 */
public final class Redaction {

  /** Comes before a row that a sentence gives as its example. */
  public static final String EXAMPLE = " The first such row is ";

  /** Comes before a branch's UPDATE, whose constants a program may have read from rows. */
  public static final String FILL = " The same fill as a USING: ";

  private static final Pattern QUOTING =
      Pattern.compile(
          "(" + Pattern.quote(EXAMPLE) + "|" + Pattern.quote(FILL) + ").*", Pattern.DOTALL);

  private Redaction() {}

  public static JsonNode of(Object answer) {
    JsonNode tree = Json.tree(answer);
    redact(tree, (_, _) -> true, "may run SQL");
    return tree;
  }

  /** Returns as much of an answer as a user may see. A developer keeps the keys that are clear. */
  public static Object forUser(User user, CatalogState state, Object answer) {
    if (user.mayReadProduction() || (user.may(Role.DEVELOPER) && state.maskPolicy() == null)) {
      return answer;
    }
    if (!user.may(Role.DEVELOPER)) {
      return of(answer);
    }
    Masks masks = state.masks();
    Schema schema = state.production().current();
    JsonNode tree = Json.tree(answer);
    // A merge or a revert names a table as it will be called.
    redact(
        tree,
        (name, column) ->
            schema.findTable(name).map(List::of).orElse(schema.tables()).stream()
                .anyMatch(table ->
                    table.keyColumns().stream()
                        .anyMatch(part -> part.name().equals(column) && masks.hides(table, part))),
        "may read production");
    return tree;
  }

  /** SQL stays whole, or its author could hide its end from an approver behind a phrase. */
  private static void redact(JsonNode node, BiPredicate<String, String> isSecret, String who) {
    if (node instanceof ObjectNode object) {
      if (object.get("key") instanceof ObjectNode key) {
        key.properties()
            .removeIf(part -> isSecret.test(object.path("table").asText(), part.getKey()));
      }
      if (object.has("rule")) {
        object.set("reason", object.get("rule"));
      }
      object.properties().stream()
          .filter(field -> field.getValue().isTextual() && !field.getKey().equals("sql"))
          .toList()
          .forEach(field -> object.put(field.getKey(), withoutQuote(field.getValue(), who)));
    } else if (node instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        if (array.get(i).isTextual()) {
          array.set(i, withoutQuote(array.get(i), who));
        }
      }
    }
    node.forEach(child -> redact(child, isSecret, who));
  }

  private static String withoutQuote(JsonNode text, String who) {
    return QUOTING.matcher(text.asText()).replaceFirst("$1(shown only to users who " + who + ")");
  }
}
