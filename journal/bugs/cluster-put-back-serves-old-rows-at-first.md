# A cluster that was put back to before a move served old rows at first

Found in the project's own records, as what [an earlier fix](cluster-put-back-before-a-move-ignores-the-moved-shard.md) left.

## How it showed

Production was put back and started 12 s before the catalog. A client got the old count 78 times, while the added node ran with the later rows.

## Cause

A shard served from its start, and refused only once the added node had called the catalog, and the shard had asked that.

## Fix

The cluster file is not put back with the data. A shard node whose file has a node that its layout neither has nor has retired asks that node first. If it holds replicas, the start waits for a later layout or the catalog's verdict, for at most 30 s. An added node also calls the catalog each second after that has been silent.

With three replicas the script then got neither rows nor a reason. The added node had become the leader of the copies, and gateways knew no way to it. The followers' status now gives the reason, and clients get `57P03`. Having the followers give clients the reason was tried three times and taken out: a gateway's request is turned away by Raft's check of its history, before the shard sees it.

No fix is possible where the file is old too, or the added node is down: such a cluster has exactly the state of one that was only stopped at that moment, which must serve. The same goes for one that has since made further moves, and whose later rows are set aside.

## Cost

A shard node starts 5 s later while its file has a node that is down and was never taken in, or was drained before version 6 and the next `config apply`.

## Tests

`UnknownPeersTest`, and `regressions/replicas/cluster-put-back-serves-old-rows-at-first.py`, which failed before
