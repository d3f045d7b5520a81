/** Runs branch, alter and merge against a cluster, and notes when each phase ends. */
package io.anabranch.bench.cycle;
