/**
 * Plans whole statements. Module {@code query} binds and places their queries; this package gives
 * it the database and the shards, and plans the writes.
 */
package io.anabranch.gateway.plan;
