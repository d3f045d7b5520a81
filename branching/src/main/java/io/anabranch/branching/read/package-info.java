/** Reads a table from the trees in which it is placed, with its misfits. */
package io.anabranch.branching.read;
