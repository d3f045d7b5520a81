/**
 * The operators that compute rows, and one {@link io.anabranch.query.run.Execution} of them.
 *
 * <p>An operator puts a row into registers just before it evaluates an expression on it. One that
 * keeps rows counts them, and either spills or refuses. Every loop over rows heeds a cancel.
 */
package io.anabranch.query.run;
