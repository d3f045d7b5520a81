/**
 * What the manual says that each step of a story may answer, as pure functions of small maps. It
 * uses no class of the product, and is written from docs/ alone: where the two disagree, mend the
 * product or the manual first.
 */
package io.anabranch.simulation.story.model;
