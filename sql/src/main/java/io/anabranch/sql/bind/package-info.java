/**
 * Turns a parsed expression into a typed one. {@code Binder} does so by PostgreSQL's rules, with
 * the names of a {@code Scope}. {@code KeptCasts} carries a stored expression to its columns' new
 * types.
 */
package io.anabranch.sql.bind;
