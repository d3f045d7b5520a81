/**
 * One branch on one shard: production's rows in the branch's schema (its base), its own writes over
 * them (its overlay), and how each command changes the two.
 */
package io.anabranch.branching.branch;
