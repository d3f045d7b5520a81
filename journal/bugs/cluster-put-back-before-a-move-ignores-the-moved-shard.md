# A cluster that was put back to before a move ignored the moved shard

Found by model-run testing of [moves](../moving-replicas.md) with [old disks](../one-history.md).

**How it showed.** The only replica moved to an added node, and took a write there. The catalog, the gateway and the first holder then got their old folders back.
They served the old rows for good, with `status` all well, while the added node ran beside them.

**Cause.** A node asked only the members of its own layout for a later one. The added node kept asking the catalog, but a question told nobody anything.

**Options.**

| option | verdict |
| --- | --- |
| Take the stranger's layout | It may come up a day late. The old holder would then delete a day's acknowledged writes |
| Any node refuses once a stranger shows it a later layout | A node that has only missed a post would refuse in a sound cluster. And the old holder may never hear: a drained node is in nobody's file, and is shut out |
| The catalog's nodes judge, and the shards refuse | Chosen. The catalog's members never change, so every history knows them |

**Fix.** A catalog node that is called by an unknown shard node with an epoch as high as its own reads that layout. If it gives the stranger a replica, the node first asks all members, any of which ends the matter by having it.
Otherwise it names the move in its answers, and that shard refuses statements with `55000`. `config apply` refuses too, since taking the stranger in would adopt its layout. It all ends when the stranger stops.

**What is left.** Old rows are served until the stranger has reached the catalog, and the shard has asked it: about 2 s after a start. Epochs are counts, so a cluster that has since made more moves of its own than it forgot
takes the stranger for a drained node with an old disk, which [then sets its replicas aside](node-of-a-forgotten-move-deletes-its-rows.md).

**Test.** The script.
