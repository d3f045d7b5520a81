# A restarted catalog admitted moves to nodes that were too small

Found by independent model-run testing of bee3b72e, which had made it.

**How it showed.** The catalog restarted with a file that swapped a node of 4GB for one of 512MB. `config apply` then took that file, and the new node ran out of memory.

**Cause.** [That fix](catalogs-old-file-lifts-its-limits.md) guesses that a node which the file lacks is small. A move is refused only if it leaves less than there is, so the guess made it look harmless.

**Fix.** The guess limits only new DDL and branches. Moves and healing are compared with what the file really says, as before.

**Tests.** `PlacementTest.aFileFromBeforeASwapOfMachinesGivesTheSameLimits`, and the script.
