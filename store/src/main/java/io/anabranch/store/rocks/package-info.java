/**
 * Everything that calls RocksDB, and the handling of its files. {@code Rocks} is one database,
 * {@code Writes} one atomic batch, and {@code Tuning} has every setting.
 */
package io.anabranch.store.rocks;
