/**
 * Copies production's files into a mirror. A first seed is adopted with its small tables, and the
 * others arrive on each replica in their own time, which the log never mentions.
 */
package io.anabranch.branching.seed;
