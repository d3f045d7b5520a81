/** Reads and writes RocksDB's table files directly, for builds and long scans. */
package io.anabranch.store.sst;
