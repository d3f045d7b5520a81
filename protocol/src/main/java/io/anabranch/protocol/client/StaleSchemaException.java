package io.anabranch.protocol.client;

import io.anabranch.model.schema.Schema;

/** A statement was planned on an earlier schema and did nothing. The client has the new schema. */
public final class StaleSchemaException extends RuntimeException {
  private final transient Schema schema;

  public StaleSchemaException(Schema schema) {
    super("the schema is now at version " + schema.version(), null, false, false);
    this.schema = schema;
  }

  public Schema schema() {
    return schema;
  }
}
