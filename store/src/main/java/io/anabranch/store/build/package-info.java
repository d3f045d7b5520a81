/**
 * Builds the trees that a store lacks. A job divides its source into ranges, has the node's worker
 * turn each into files, ingests them, catches up, and reads all back.
 */
package io.anabranch.store.build;
