/**
 * A replica's storage: trees on RocksDB, of which only the roots are written and the rest follow.
 */
package io.anabranch.store;
