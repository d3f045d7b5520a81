/**
 * Compiles a plan, and scans, filters, groups and sorts a shard's rows. It knows nothing of locks.
 */
package io.anabranch.shard.query;
