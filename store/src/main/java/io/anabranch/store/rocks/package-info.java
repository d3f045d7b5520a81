/** Everything that calls RocksDB, and the handling of its files. */
package io.anabranch.store.rocks;
