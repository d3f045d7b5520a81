/**
 * Reads SQL text into the statements of {@code sql.syntax}, and looks up no name. {@code Parser} is
 * the way in. Each family of statements has a parser of its own, and all share one {@code Tokens},
 * which also bounds what a text may hold.
 */
package io.anabranch.sql.parse;
