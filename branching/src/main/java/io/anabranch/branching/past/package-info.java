/** Takes a new branch back to an earlier moment, by undoing production's log in its frozen rows. */
package io.anabranch.branching.past;
