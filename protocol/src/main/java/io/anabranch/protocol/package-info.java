/** The requests that shards serve, and finding the leader to send them to. */
package io.anabranch.protocol;
