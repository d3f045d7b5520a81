/** The stored bytes of rows, keys and index entries, and the shard of a key. */
package io.anabranch.model.row;
