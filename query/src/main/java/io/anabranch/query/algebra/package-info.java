/**
 * What a query computes, as a tree of {@link io.anabranch.query.algebra.Node}s that says nothing of
 * where or how.
 *
 * <p>A column is a variable: a register of the statement's {@link
 * io.anabranch.query.run.ParameterSlots}, which means the same wherever in the tree it is read. So
 * a correlated subquery is one that reads a variable which it does not define.
 */
package io.anabranch.query.algebra;
