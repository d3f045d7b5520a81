# A merge that seemed three times slower

## The problem

With three replicas and both clusters on 8 cores, a merge of 10 million rows took 10 to 14 s at `09c198ae`, and [27 to 41 s at `6b8813a2`](read-back.md#tracing-the-slower-alter).
We suspected the compiler's flags (`eeac765d`), less batching (`af53a2f0`), seeds by table (`60a61e31`) and the brake. But the two had never run on one host, and the slow runs had three clusters at once on a busy one.

## Both on one host

`scripts/build-speed` ran `09c198ae` and `7d69cdac`, which has all four suspects, in turn on a machine that ran nothing else. The host held no run up by more than 0.1 processor-seconds, and every row was right.

| | branch, s | alter | merge | together | processor-seconds in the merge: production's workers; its nodes; branch nodes; idle |
| --- | --- | --- | --- | --- | --- |
| `09c198ae` | 4.7 | 15.5 | 13.5 | 33.7 | 37; 33; 15; 6 |
| `7d69cdac` | 3.3 | 18.9 | 11.7 | 33.9 | 36; 29; 12; 2 |
| `09c198ae` | 7.2 | 19.2 | 11.4 | 37.8 | 34; 28; 11; 2 |
| `7d69cdac` | 2.8 | 16.4 | 12.4 | 31.6 | 35; 32; 15; 2 |
| `09c198ae` | 5.7 | 11.6 | 10.5 | 27.8 | 32; 26; 12; 2 |
| `7d69cdac` | 3.4 | 20.8 | 12.9 | 37.1 | 37; 33; 14; 2 |

So the merge did not get slower on a quiet machine, and nothing was changed. The later alter includes the end of the seed, for which `branch create` no longer waits.
`6b8813a2` itself was not run again, and neither commit ran beside a planted neighbour.

The machine is full in a merge: production's workers get about 3 of the 8 cores, and the 1,000 writes a second and the mirror take most of the rest. A worker gets only what is left, so a host that makes everything else a third dearer takes over half of its share.
That would explain the slow runs, but is arithmetic and no measurement.

The alter's workers used as much time as the merge's, though only one replica of three is awaited. Priorities hold within a node, and three branch nodes share these cores. A third of that time was the workers' compilers.

## An alter on 48 shards that did not end

On two-core machines with three branch replicas each, an alter had not ended after 214 s, where twelve shards took 37. Followers were still copying the mirror, or wanted snapshots. **The cause was not found.**

A later trial on one machine, with 48 shards, three replicas, 300,000 rows and 50 writes a second, ran that cycle and the one that undoes it. The alters took 4 and 3 s, so it did not show either.

| Guess | What the code says |
| --- | --- |
| The brake starved builds or copies | It goes by production's commits, which a branch node on a machine of its own never hears |
| A log was cut while a follower copied | Such a follower goes on logging, and trims nothing that it has not applied |
| "Cannot apply the command after index N yet" shows a fault | Any follower says so while it waits for a build |
| Followers copied slowly | Yes, by design: for two minutes beside an awaited build, all copies on a node share 2.5 MB/s. The alter does not wait for them |

Two runs on one busy machine did not show it. They had three shards and 7 million rows, with each branch node on one core, one of them slowed, and none hearing production's commits.
In the second, a lender and each branch node were paused in the copy or the build. The lead came back each time, nobody asked for a snapshot, and the alters ended 54 and 35 s after the branch went live. Their seeds were too small to be streamed, and no lender was changed.

Two suspects are left, both by reading. A machine that leads several shards when the seed starts keeps them until a peer has the mirror, and [that doubled the alter before](full-size.md).
And once a follower has the mirror, its build may take one of the worker's three places on two cores, so that it does not starve.
