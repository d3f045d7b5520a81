# The last check of the promises, for 0.3.0

A model-run tester that wrote none of the code recorded what clients sent and got back, with a load and a checker of its own. Each run had 3 shards of 3 replicas and two gateways in each cluster, on an overloaded machine.

| Commit | Minutes | Statements | Merges | Reverts | Kills and stops | Pauses and cuts, brief ones included | Empty and old disks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4ec638ed | 9 | 77,198 | 109 | 33 | 13 | 142 | 3 |
| 4ec638ed | 2 | 15,797 | 13 | 5 | 1 | 30 | 0 |
| 55f8bd5e | 9 | 96,746 | 116 | 31 | 21 | 141 | 7 |

No promise broke that such a record can show: on durability, transactions, one instant, branches at P, merges, reverts, serial values, and that statements end. It judged no limit on time, and nothing of access control, limits or the operator's commands.
One fix came after it: [that of a long translation](bugs/long-translation-makes-a-commits-outcome-unknown.md).

`branch create` took up to 183 s in those runs. Once the waiting ones ended just after a rebuilding branch with its own key was dropped, which fits [the feed's wait at a new key](bugs/deleted-row-returns-if-a-rebuilding-branch-has-ddl.md). That was not confirmed.
