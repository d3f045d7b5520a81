/** What the shard server asks of its data, which production and the branch cluster each supply. */
package io.anabranch.shard.role;
