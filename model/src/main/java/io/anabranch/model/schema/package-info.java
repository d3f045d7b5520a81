/** Immutable schemas, whose objects are known by id and not by name. */
package io.anabranch.model.schema;
