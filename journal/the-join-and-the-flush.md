# What a first copy waits for after its last byte, and before its first

Found in [a rehearsal](full-size-after-the-first-changes.md#the-rehearsal) on three shards of full size, on machines of two cores. One machine had shown none of it.

## The join

A seed's files are joined with the keys that the feed changed while they came. On one machine that took 0.4 s. Here it took 1.0 to 5.8 s at 312 writes a second, **18.8 s** once at 730, and 45 to 96 s while production was still being loaded.
It grows with the copy's length times the write rate, so the shard that is last anyway also has the longest.

- **Our first guess was the disk,** since each changed key was looked up by itself, in files that were written past the page cache. The samples said no: that machine waited for its disk for 0.03 cores.
  It would be so at the customer, where a lookup takes 1 ms and a copy of 70 minutes leaves millions of keys. So the keys of a run are now fetched at once, while the loop takes the run before.
- **The machine was full of lesser work.** The join paid nothing into the budget, so the moment the last byte had come, the node thought that nobody waited. Two other shards' followers then copied their seeds at 60 MB/s, and the host took a quarter of the machine.
  A join that is awaited now makes lesser work give way, as the worker's tasks do.

## The flush

A lender flushes before its checkpoint, the second lender does too, and so does every replica before a merge's build. Each took 0.8 to 3.5 s, in which the flushing thread used 0.05 to 0.12 cores, and over half a core was idle.
The budget had granted its floor of 0.25 cores, and priced an awaited flush at 16 MB a processor-second. That price was meant for buffers full of overwritten rows, and is five times too high for these.
A flush is now priced at 64 MB, and pays its thread's real time where that is more, as a compaction already did.

## A lead that went back and forth

While production was being loaded, one branch shard changed its leader 15 times. Its machine was full with the seed and the feed. A task that took 300 ms, or a new leader that needed 100 ms for its backlog, counted as *cannot work*, and the lead went to a replica that had copied nothing.
Half a second later it came back, since work is to be spread evenly. Each new leader began its own copy from production, and the branch took 112 s.

A branch leader that is only late now keeps the lead for 3 s, unless a peer has less work left than it has. One that cannot write or apply leaves as quickly as before, and production's rule is unchanged.
