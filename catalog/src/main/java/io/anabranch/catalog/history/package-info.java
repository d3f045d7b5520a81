/**
 * The tables that migration tools keep for themselves: what a branch has done to them, and how that
 * merges with production's rows. Nothing here talks to a shard.
 */
package io.anabranch.catalog.history;
