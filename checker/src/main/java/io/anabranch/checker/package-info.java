/** Runs real clusters under load and faults, and checks what clients saw against the promises. */
package io.anabranch.checker;
