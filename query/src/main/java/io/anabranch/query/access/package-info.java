/**
 * Chooses the key or index by which a table is read, and the spans of it that a condition leaves.
 */
package io.anabranch.query.access;
