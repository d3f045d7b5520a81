/** What production's shards and the branch cluster's both use to lend and check their files. */
package io.anabranch.branching.support;
