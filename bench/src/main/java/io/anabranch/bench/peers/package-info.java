/** Starts the other databases and tools that the benchmarks compare with. */
package io.anabranch.bench.peers;
