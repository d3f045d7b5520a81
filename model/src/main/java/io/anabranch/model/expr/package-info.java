/**
 * Typed expressions and their functions. A stored one must give the same result in every release.
 */
package io.anabranch.model.expr;
