# How nodes prove who they are, and copy files

## Credentials

The promise that branch writes never reach production has to hold against a branch node that is
buggy or in the wrong hands, so it cannot rest on routing.

| option | verdict |
| --- | --- |
| One shared secret | A branch node could pose as anything. |
| One secret for each kind of node | To check a secret, a node must hold it. Branch shards take requests from the catalog, so they could pose as the catalog. |
| A secret for each pair of kinds | Sound, but it proves no node's id, which Raft needs, and TLS would still need certificates. |
| A certificate for each node, naming its id and kind | Chosen. It also serves SQL and HTTP clients. |

Loopback needs authentication but no encryption. A second, home-made handshake for that case would be
the one that every test ran, while production ran the other. So every connection opens with mutual
TLS, and on loopback both ends drop the TLS layer after the listener's last word. There is no switch
to get wrong.

The certificate also names a generation. That lets a replacement machine announce its own address, and
shuts out the old one, with no change to Raft's membership and no restart of the other nodes.

The check on kinds comes before a request is decoded. That made a complete test easy: it sends an
empty body under the tag of every request class in the product, and compares what gets through with a
short list. Its first run found that Raft's snapshot routes were open to every kind of node.
Lending a snapshot checked membership itself, but reading its files did not.

One trap shaped the errors. A handler that makes a call of its own, and fails with that call's "not
delivered", would tell its caller that a retry is safe when it may not be. The transport marks the
failures that it reports, and turns them into "outcome unknown" if a handler passes them on.

## Files

A checksum of each file in the manifest would mean reading the whole snapshot before the first byte
is sent. Each piece carries its own instead. To resume, the receiver trusts the files that it has
synced and renamed, and offers the checksums of the pieces that it holds of the others; the source
sends only those that differ. That needs no record of how much was synced before a crash.

The first version synced every 4 MB, on the guess that smaller steps would cost most of the speed.
They did not. 1 GiB was copied over loopback beside a thread that wrote and synced 4 KB every
millisecond. These are the second and third of three copies, on a 32-core machine that was busy with
other work, so they are rough. Without a copy, that thread's p99 was 0.6 to 2.2 ms.

| piece | sync every | MB/s | the other thread's p99, ms |
| --- | --- | --- | --- |
| 256 KB | 4 MB | 551-618 | 3.8-6.5 |
| 128 KB | 1 MB | 550-642 | 1.5-2.3 |
| 128 KB | 512 KB | 439-528 | 1.8-2.0 |
| 256 KB | 256 KB (chosen at first; see [first-branch.md](first-branch.md)) | 510-524 | 1.1 |
| 128 KB | 128 KB | 307-353 | 0.8-3.1 |

`dd` wrote the same bytes at 239 MB/s with one final sync, and at 562 MB/s with direct I/O. With syncs
every 4 MB, TLS made no difference that stood out from the noise (667-740 MB/s against 563-626).
