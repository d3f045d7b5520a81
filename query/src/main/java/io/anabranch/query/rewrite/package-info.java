/**
 * Turns a tree into a cheaper one that gives the same rows: conditions move toward the scans, IN
 * and EXISTS become joins, joins get an order, and unused columns go. It goes by rules, with no
 * statistics. A volatile expression stays where it was written.
 */
package io.anabranch.query.rewrite;
