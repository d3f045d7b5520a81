# Large files on lines of their own

## The problem

[At full size](full-size-after-the-first-changes.md) a cold receiver took 80 to 90 MB/s, and a warm one 230 to 245. TLS was already BoringSSL's. What ran uncompiled was the Java around it:
each record of 16 KB went through Netty's pipeline and allocator, each frame was gathered and copied to the heap, and each piece changed threads four times.

## What changed

A file of over 4 MB comes on a connection of its own, which one thread reads, decrypts into one buffer, checks and writes. The lender sees an ordinary caller, so no message is new.
[The worker did that](copies.md) for large snapshots, with the JDK's TLS. That way is deleted: seeds and snapshots of every priority now come on lines in the node, and pay the budget for each piece.
