package io.anabranch.sql.syntax;

/**
 * A statement and its own text, which parses to the same statement.
 *
 * @param parameterCount the highest n of any $n in it
 * @param tokens how many it has, counting again those that its tree repeats
 */
public record Parsed(Statement statement, String text, int parameterCount, long tokens) {}
