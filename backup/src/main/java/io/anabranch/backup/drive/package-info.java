/** Keeps a backup current, from the leader of the catalog. The shards send the data themselves. */
package io.anabranch.backup.drive;
