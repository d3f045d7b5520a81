# What a first copy waits for

## The problem

[At full size](full-size.md) a first copy ran at 44 MB/s into a link of 284. The receiver was busy, but with compilers, a rehearsal and a second cold JVM, and the awaited work had the lowest rank on a machine with no writes to protect.

## What changed

- **Seeds stay in the node.** [Streaming them in the worker](copies.md) spared a node that has no production writes, and paid with a second JVM that compiled TLS in the idle class. Snapshots still use the worker.
- **Connections between nodes use BoringSSL**, which needs no compiler.
- **Large files go past the page cache at both ends.** A lender read its whole checkpoint through the cache before.
- **Lending is priced at 1 GB a processor-second** for 256 MB, and receiving at 384 MB for 128.
- **A branch machine of its own** warms its worker at the node's start, runs it just below the node, and puts off long tasks that nobody waits for.
