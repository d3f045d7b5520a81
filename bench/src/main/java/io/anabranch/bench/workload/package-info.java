/** Generates the data and the load, and checks every row afterwards. */
package io.anabranch.bench.workload;
