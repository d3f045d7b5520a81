/** The writes of a large transaction on disk, and reading tables through them. */
package io.anabranch.shard.staging;
