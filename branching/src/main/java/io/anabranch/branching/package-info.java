/** What a shard of the branch cluster holds, and the requests that it serves about its branches. */
package io.anabranch.branching;
