/**
 * Paces a node's background work. {@code Room} says how much the machine can spare, {@code Ceiling}
 * and {@code Brake} how much of that production's commits can bear, and {@code Shares} who gets it.
 */
package io.anabranch.base.budget;
