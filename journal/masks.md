# Masks are one more translation

## The problem

Every developer could read every value of production on any branch. Other tools mask a copy once, leave new columns clear, or stop the feed at one. Ours had to mask a live branch, and still build merges on the real values.

## Where the mask goes

| Option | Verdict |
| --- | --- |
| On production, before the log leaves it | The only one that keeps real values off the branch cluster's disks. But a seed is raw files, and the mirror replays each merge on its own rows, where converting a masked value differs from masking a converted one. Each such merge would need a new seed. Not built |
| On results, in the gateway | `WHERE`, indexes and errors would see real values. Not built |
| Among the branch's edits | It would be in the diff, and a merge would destroy production's values. Not built |
| **Between the way back to the branch's base and its edits** | Rows, indexes, rules, `USING` and `verify` all come from that one mapping, and [cheap mappings store no rows](no-copies.md) |

Six planners make a branch's switch. None of them knows of masks: the catalog adds them as it logs the switch, and the shard composes them in `History.fromBase`. A new branch starts clear and closed, and its first switch masks it before it opens.

## What else told the value

| Way | What is done |
| --- | --- |
| The way back from a later merge fails, and its error quotes the value | The mask catches errors of its operand, and gives NULL. Two ways to carry a table across a swap undo it below the mask, so a masked table takes the third, or is built again |
| A request tries the branch's misfits on real rows | Not for a masked table |
| A head start builds on real rows before the approval, and shows its misfits | None for a change that reads a masked column |
| The estimate samples how real rows grow, so `CASE WHEN guess THEN repeat(...)` answers | It samples masked ones until the merge is applied |
| A table named as a history is compared with production's rows | Refused for a table with a mask |
| A blocked merge or revert quotes rows | The redaction that approvers had, which now keeps clear keys for developers |
| Cursors and snapshots, also on a branch that has just been dropped | The branch is closed to developers in the write that sets the mask, and gateways end their sessions. It opens with its switch, so the promise does not rest on that succeeding |
| Own rows from before the mask | A copy may be in any table, so any own row refuses a new mask. Masking own rows too would mask masked values again |
| A new table whose key is text | Keys place rows and cannot be masked. Leaving them clear would break the default, so the table shows no rows until it is reviewed |
| A column that is generated at a branch's base, and has been writable since | Its own mask applies there too. Found by reading |

## What a tester found

| Case | What is done |
| --- | --- |
| A new integer column that references a masked one stayed clear, and a new text one got `hash` beside its parent's `email`, so joins gave nothing | A new foreign key hands its parent's kind down |
| `clear` on a referencing column showed its masked parent's values | Refused. Letting `clear` follow foreign keys would keep every join, but clearing a table of diagnoses' codes would then unmask each patient's. So the list notes the key that does not hold |
| A merge fills an old, clear column from a masked one. `mask set` then took it for hidden all along, and left cursors open and own rows unchecked on branches that still showed it | Such a mask remembers that its column was shown |
| A gateway or shard that was silent for one second failed the command, and left every branch closed | The client repeats its request for 10 s |
| After a silent gateway had let a row through, `mask set` said that no mask was set, and refused every other column too | A closed branch's own rows are left to its switch |
| A lookup table with a text key is empty on branches after its own merge | Kept, since the key may be an address. The diff warns |
| A migration copies masked values into seed rows | The read is refused: see below |

## What a migration reads

Only the program knows where a constant came from. The options were weighed by reading, and the last was built.

| Option | Against |
| --- | --- |
| Know a masked value in a seed row by its shape, or by a keyed check in it | `digits` and integers have no room for one, and `upper(mail)` loses it |
| Refuse a session's seed rows once it has been told a masked value | A pool reads on one connection and writes on another. An `UPDATE` or a default carries the value as well |
| Mark the branch in the catalog at such a read, and refuse its edits | One harmless read would end all migrating there until a reset |
| **Tell a migration session no masked value** | Django's `get_or_create` selects every column, so it fails on a table of production's with a masked one. There it would have missed the row, and inserted another |

A plan lists the columns whose values leave the shards. Before each run in a migration session the gateway asks the catalog which are masked, with those that the branch computes from them, since a gateway's schema does not say.
So such a read of an application's table now needs the catalog, as every edit does. A condition that the shards test is let through, so that Rails can validate a seed row's uniqueness.

[The script](../regressions/merges/seed-row-carries-a-masked-value.py) first read on the ordinary URL. It now reads in one migration session and writes in another, and fails without the rule.
Its first form still merges the value, and stays a known issue: nothing tells that from a constant that somebody typed. Refusing every seed row after any masked read on the branch would stop it, and with it whoever looks at the rows before migrating.

## The functions

A truncated hash depends on the column's length, which breaks joins between `varchar(20)` and `text`, and collides in a short column. So a hash always has 16 characters of HMAC-SHA-256, and shorter columns take `digits`.
That is a Feistel network over SipHash, with an alphabet for each place. FF1 takes one alphabet and needs a million values, which neither a postcode of letters and digits nor a card's three check digits have.
An integer is permuted among those of its narrowest type, so that `int` joins `bigint`, and widening a column changes no masked value.

## Measured

[The figures](figures-before-0.6.0.md#masks) are within 1.25 times a clear branch's, but for the masked values themselves. A query is compiled over the stored rows, so it masks only the columns that it uses.
That does not hold for a table with own rows or misfits, whose rows are translated whole, and which was not timed. Masked reads by key came out faster than clear ones, and the scans of a clear column differ by a third from turn to turn on both sides. So the order of the turns weighs more there than the masks do.
`digits` spends its time in ten rounds of Guava's SipHash, which allocates for each. It was not tuned.

## Planted leaks

Each was planted alone, and given three seeds of `MaskSimulationTest`.

| Leak | Seeds that failed |
| --- | --- |
| A reset's switch gets no masks | 3 |
| A column filled from a masked one stays clear | 3 |
| A table is kept across a switch that changes its masks | 2 |
| Developers' answers are not redacted | 1 |
| A table with a new text key shows its rows | 1 |
| New JSON columns stay clear | 1 |
| A guess gets a head start | None of four at first: the guesses used `LIKE`, which never gets one. With a cheap guess at the end of each story, 2 |

The estimate's sample and the request's second look at real rows have no test of their own.
