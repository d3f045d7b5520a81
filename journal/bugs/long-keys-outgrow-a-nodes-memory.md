# Long keys that are alike outgrow a node's `memory`

**Found by:** Measuring each node's peak while the limits' script ran on three replicas.

**How it shows.** 1,000 keys of 120 KB that differ only at their ends take a node of 512MB to 1.5 GB. Keys that differ early do not. PostgreSQL refuses an index entry that is over 2.7 KB once compressed.

**Cause.** RocksDB's index needs enough of a key to tell two blocks apart. From about 4 KB of that, each partition of the index has one key, so the top level, which is pinned in memory, has every block's key. A flush or compaction also keeps several copies of the whole index until its file ends, and a file ends by its compressed size.

**What was tried.** Each row adds to the one before, with three clients and three replicas, one run each.

| | peak, MB | afterwards, outside the heap, MB |
| --- | --- | --- |
| as it is | 1,366 | 887 |
| top level not pinned | 1,189 | 742 |
| blocks from 64 KB mapped on their own | 1,073 | 266 |
| that from 1 MB, files of 16 MB that count their index, and no compression of it | 706 | 432 |

None keeps the limit, and each would cost every other table: a cache lookup for each read, or four times the files. So none was kept. A lower limit on keys would have to be about 2 KB, which is not far above what users bring.

**Fix.** RocksDB can change a family's table options while it runs, so only a family that has such keys need pay. After each flush `LongKeys` reads the files' properties. Where the index's keys are long, later files store one whole key in 128, and
give a partition room for eight whole ones. The builder's reader learned that form.

| one node, one run each | peak with 1,000 keys, MB | with 4,000 |
| --- | --- | --- |
| keys that differ early | 436 | 450 |
| first try: data blocks of four keys' length | 530 and 588 | 844 |
| packed index | 450 | 515 |

The first try assumed that a block would then hold dozens of keys. It held three: a row's value repeats its key.

**Keys that are alike in pairs** gain nothing from packing, and still took the node further with each key. Such keys compress about 250 times, so one file held them all, and a compaction its whole index.
Now such a family's top level is not pinned, and its files end at about 12 MB of index, going by the ratio in its present files.

| keys of 120 KB on a node of 512MB, one run each | peak with 1,000, MB | 3,000 | 6,000 |
| --- | --- | --- | --- |
| in pairs, before | 544 | 865 | 1,395 |
| smaller files, but `SmallFiles` joined them again | 519 | 742 | 993 at 5,000 |
| **that join scaled with them** | 459 | 520 | 641 |
| files with 4 MB of index | 464 | 633 | 646 |
| a moved table's new family inherits those options (dropped) | 472 | 538 | 686 |
| all alike, before | 407 | 443 | 464 |
| all alike, now | 424 | 469 | 482 |

**What is left.** Pairs still pass the limit, by a quarter. The last rise comes at about 3,500 keys, and stays. We suspected the move to a new family, whose first files have the usual options, but passing the options on changed nothing. It was not traced further. RocksDB also keeps each file's first and last key.

**Test.** `TablesTest.longKeysThatAreAlikeGetPackedIndexesWhichTheScanReads`, `LongKeysTest`, and the script. `long-keys-in-pairs-outgrow-a-nodes-memory.py` shows what is left.
