/**
 * Random stories on a simulated cluster. {@link Author} draws the steps, {@link Player} takes them,
 * {@link Judge} holds the answers against the model, and {@link Shrinker} shortens a failure.
 */
package io.anabranch.simulation.story;
