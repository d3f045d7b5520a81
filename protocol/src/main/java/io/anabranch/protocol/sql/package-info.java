/** The requests that carry statements, locks and commits to a shard. */
package io.anabranch.protocol.sql;
