# A small node outgrew its `memory`

**Found by:** The project's own records, where an [earlier fix](../memory-of-a-node.md) was only partly checked.

**How it showed.** With long lists of values and rows of 7 MB, nodes of 512MB reached 548 to 569 MB. A container of that size would have killed them.

**Cause.** Two things that no share covered. The JVM starts compiler threads by the machine's cores, and malloc's arena keeps what all of them once used together: a gateway had 90 MB more on 24 cores. And glibc raises the size from which it maps a block on its own each time that one is freed, so large rows soon came from the arena, and left gaps in it.

**Fix.** A node of under 1GB has two compiler threads. Blocks from 1 MB are always mapped on their own, which leaves out the write buffers' blocks of 256 KB. The same run then peaked at 478 MB.

**Cost.** Small nodes on large machines take longer to reach their full speed.

**Test.** The script, which failed before. `./check` runs it.

**Wrong guess.** We suspected Netty's direct buffers, which have no limit of their own. They peaked at 30 to 39 MB. [Long keys](long-keys-outgrow-a-nodes-memory.md) are another cause.

**It is open again.** In the project's own checks of 0db9cb29, one production node peaked at 543 MB, and its peers at 480 and 471. The run before had passed. There was no time to trace it, so the script is unchanged and marked as open.
