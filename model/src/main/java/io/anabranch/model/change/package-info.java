/** A change of schema as a value: how changes compose, are undone, and translate a row. */
package io.anabranch.model.change;
