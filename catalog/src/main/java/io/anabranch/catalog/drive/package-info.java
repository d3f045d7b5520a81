/**
 * The catalog leader's long tasks. Each takes its next step from the replicated state, so the next
 * leader can carry it on.
 */
package io.anabranch.catalog.drive;
