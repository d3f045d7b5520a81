/** Foreign keys as a shard enforces them: compiled, and as the work that writes leave them. */
package io.anabranch.shard.keys;
