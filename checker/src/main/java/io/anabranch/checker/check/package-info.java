/** Judges a recorded history. */
package io.anabranch.checker.check;
