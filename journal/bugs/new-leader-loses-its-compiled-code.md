# A new leader lost its compiled code

Found at full size, and then shown by `scripts/new-leader`.

**How it showed.** A replica that reported itself warm took the lead, and held writes for seconds. A node that started on busy cores fell seconds behind a light load.

**Causes and fixes.** [The journal's entry](../compiling-without-guesses.md) has the figures.

| Cause | Fix |
| --- | --- |
| The warm-up relies on a compiler that leaves out no unseen step. A later change had removed those flags | Production shards have them again |
| The flag that lowered the optimizing compiler's priority also lowered the quick one's | The node lowers only the optimizer's threads |

**Tests.** `CompiledCodeTest`.
