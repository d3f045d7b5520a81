package io.anabranch.importer;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The user's options. Production keeps them, so later commands need not repeat them.
 *
 * @param placements each is {@code single} or {@code sharded}, or a table, {@code =}, and one of
 *     those or a column. The last that applies counts
 * @param excluded names as the check prints them, in which the schema public is optional
 */
public record Choices(List<String> placements, List<String> excluded) {
  public static final Choices NONE = new Choices(List.of(), List.of());

  public Choices {
    for (String placement : placements) {
      if (!placement.matches("single|sharded|.+=.+")) {
        throw badUsage("--placement takes single, sharded, TABLE=single or TABLE=COLUMN");
      }
    }
  }

  Choices then(Choices later) {
    return new Choices(
        Stream.concat(
                placements.stream().filter(each -> !later.placements.contains(each)),
                later.placements.stream())
            .toList(),
        Stream.concat(excluded.stream(), later.excluded.stream()).distinct().toList());
  }

  boolean excludes(String name) {
    return excluded.stream().anyMatch(given -> means(given, name));
  }

  /** Fails on a misspelt name, which would otherwise be without effect. */
  void requireKnownTo(SourceSchema schema) {
    Stream.concat(
            excluded.stream(),
            placements.stream().filter(each -> each.contains("=")).map(Choices::tableOf))
        .filter(given ->
            Stream.concat(
                    schema.tables().stream().map(SourceTable::name),
                    schema.items().stream().map(Item::name))
                .noneMatch(name -> means(given, name)))
        .findFirst()
        .ifPresent(given -> {
          throw badUsage("the source has nothing by the name " + given);
        });
  }

  Optional<Placement> placementOf(SourceTable table) {
    return placements.reversed().stream()
        .filter(each -> each.contains("=") && means(tableOf(each), table.name()))
        .map(each -> each.substring(each.lastIndexOf('=') + 1))
        .findFirst()
        .or(() -> placements.reversed().stream().filter(each -> !each.contains("=")).findFirst())
        .map(word -> placement(word, table));
  }

  private static Placement placement(String word, SourceTable table) {
    Stream<String> columns = table.stored().stream().map(SourceTable.Column::name);
    return switch (word) {
      case "single" -> Placement.SINGLE;
      case "sharded" ->
          Stream.concat(
                  Placer.candidates(table).stream(), Stream.concat(table.key().stream(), columns))
              .findFirst()
              .map(Placement::new)
              .orElse(Placement.SINGLE);
      default ->
          columns
              .filter(name -> means(word, name))
              .findAny()
              .map(Placement::new)
              .orElseThrow(() -> badUsage("table " + table.name() + " has no column " + word));
    };
  }

  private static String tableOf(String placement) {
    return placement.substring(0, placement.lastIndexOf('='));
  }

  private static boolean means(String given, String name) {
    String bare = given.replace("\"", "");
    return List.of(bare, "public." + bare).contains(name.replace("\"", ""));
  }

  private static ApiException badUsage(String message) {
    return new ApiException(Problem.Kind.BAD_REQUEST, message);
  }
}
