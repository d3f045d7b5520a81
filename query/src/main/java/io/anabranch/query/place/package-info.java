/**
 * Decides where and how each node runs. The shards get what reads one table, and the operators of
 * {@code query.run} do the rest.
 */
package io.anabranch.query.place;
