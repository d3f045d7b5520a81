/** A replicated log, which stays safe if a replica comes back with an old or empty disk. */
package io.anabranch.raft;
