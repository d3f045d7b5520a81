/** A replica's log and ballot on disk. */
package io.anabranch.raft.log;
