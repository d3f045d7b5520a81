/**
 * Carries a statement's work to the shards: routing, the instant that it reads at, and its locks
 * and writes.
 */
package io.anabranch.gateway.exec;
