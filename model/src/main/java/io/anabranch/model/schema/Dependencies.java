package io.anabranch.model.schema;

import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.stream.Stream;

/** Finds what an object lacks in a schema that was put together from several changes. */
public final class Dependencies {
  /** An object as a diff names it, and the rest of a sentence about what it needs. */
  public record Broken(String object, String reason) {}

  private Dependencies() {}

  /** Finds it, and names it as the schemas do from which this one was made. */
  public static Stream<Broken> broken(Schema schema, Schema... sources) {
    return Streams.concat(
        ofViews(schema, Stream.of(sources).map(Views::new).toArray(Views[]::new)),
        ownerless(schema),
        uncheckedCasts(schema),
        schema.tables().stream()
            .flatMap(table ->
                table.columns().stream()
                    .flatMap(column ->
                        lacks(column, schema)
                            .map(reason ->
                                new Broken(
                                    "column " + table.name() + "." + column.name(), reason)))));
  }

  /** Returns the views that cast to a domain with checks, which no query can. */
  public static Stream<View> castsTo(Domain domain, Collection<Definition> definitions) {
    return domain.checks().isEmpty()
        ? Stream.empty()
        : definitions.stream()
            .filter(View.class::isInstance)
            .map(View.class::cast)
            .filter(view -> view.text().contains(new ViewPart.NamedType(domain.id())));
  }

  private static Stream<Broken> uncheckedCasts(Schema schema) {
    return schema.all(Domain.class).stream()
        .flatMap(domain ->
            castsTo(domain, schema.definitions())
                .map(view ->
                    new Broken(
                        "view " + view.name(),
                        "casts to the domain " + domain.name() + ", which would have checks")));
  }

  private static Stream<String> lacks(Column column, Schema schema) {
    return Stream.concat(
        SequenceCalls.usedBy(column)
            .filter(name -> schema.find(Sequence.class, name).isEmpty())
            .map(name -> "draws from the sequence " + name + ", which would be gone or renamed"),
        Stream.ofNullable(column.domain())
            .filter(domain ->
                !domain.base().equals(column.type())
                    || schema
                        .find(Domain.class, domain.name())
                        .filter(found -> found.withId(0).equals(domain))
                        .isEmpty())
            .map(domain ->
                "has the domain " + domain.name() + ", which would be gone or defined otherwise"));
  }

  private static Stream<Broken> ofViews(Schema schema, Views... sources) {
    var views = new Views(schema);
    return Stream.concat(
        views
            .circular()
            .map(view -> new Broken("view " + view.name(), "would read a circle of views")),
        views.inOrder().stream()
            .flatMap(view ->
                views
                    .lack(view, sources)
                    .map(lack ->
                        new Broken(
                            "view " + view.name(),
                            "needs " + lack + ", which would be gone or changed"))
                    .stream()));
  }

  private static Stream<Broken> ownerless(Schema schema) {
    return schema.all(Sequence.class).stream()
        .filter(sequence -> sequence.owner() != null && schema.tableOf(sequence.owner()).isEmpty())
        .map(sequence ->
            new Broken("sequence " + sequence.name(), "is owned by a column that would be gone"));
  }
}
