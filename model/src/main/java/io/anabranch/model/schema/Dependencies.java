package io.anabranch.model.schema;

import java.util.stream.Stream;

/** Finds what an object lacks in a schema that was put together from several changes. */
public final class Dependencies {
  /** An object as a diff names it, and the rest of a sentence about what it needs. */
  public record Broken(String object, String reason) {}

  private Dependencies() {}

  public static Stream<Broken> broken(Schema schema) {
    return ownerless(schema);
  }

  private static Stream<Broken> ownerless(Schema schema) {
    return schema.all(Sequence.class).stream()
        .filter(sequence -> sequence.owner() != null && schema.tableOf(sequence.owner()).isEmpty())
        .map(sequence ->
            new Broken("sequence " + sequence.name(), "is owned by a column that would be gone"));
  }
}
