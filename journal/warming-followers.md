# Warming a follower up

## The problem

At 48 shards, one stall of 2.7 s began when a restarted replica took its leadership back. On seven machines, about 85% of 619 writes over
300 ms followed such a return. Nothing had failed at those moments: the system chose to move.

It repeats on one machine. Two shards of three replicas, each node pinned to one core, take 1,500 writes/s from pgbench over TLS. A tenth
are transactions on two rows, and each is timed from when it was due. The return, 10 s after a restart, built a queue of 2.4 s, which lasted
14 s. All figures below come from this setup, one run each, on a machine that had other work.

## The wrong guesses

We had thought that the cost was loading and linking classes, and a second of rehearsal at start had dealt with that. Then we suspected
TLS, whose fast code only the optimizing compiler has, and nearly added BoringSSL. A profile gave TLS a tenth of the time, and linking 1%.

The rest was everywhere. Code that is interpreted, or still gathers a profile, is about three times slower. A cold follower took 60% of
its core where a warm one took 29%, and a cold leader needed more than the core. That starved the compiler, which gives way to writes:
its share fell from 60% to 12%. So a busy leader stays cold for longest.

## Options

| Option | Result |
| --- | --- |
| Compiler at normal priority | [Tried before](jvm-pauses-and-cold-starts.md#the-compiler). It takes the time from writes instead. |
| Wait longer before the return | Not built. A follower never runs a leader's code, however long it waits. |
| Followers run a sample of real statements and drop the results | Not built. It would give true profiles, but puts a second user on the real store. |
| An ahead-of-time cache with profiles, trained on this very workload | A start took 5 s in place of 7. The warm-up was no shorter (32 to 38 s, against 32 to 36), and the first seconds were worse. It holds no compiled code. |
| **Repeat writes on throwaway shards until the compiler is quiet, and lead only then** | Chosen. The slowest write at a return fell from 2,474 ms to 79. |

Throwaway shards work only because shard nodes compile without speculation. Otherwise real statements would take unseen branches, and
the code would be thrown away.

It starts only once a follower is busy, since an idle cluster gains nothing and tests start hundreds. It ends after 90 s at the latest. With
three minutes, a saturated machine kept leadership away from its preferred replica for longer than a test allowed.

Being cold is a flag beside a replica's fitness, and not a grade of it. A leader with a full disk must still escape to a cold peer at once.

## How long it takes

On one core, nearly all of it is waiting for the optimizing compiler. Lower thresholds alone did little, and less inlining did most.

| Options | Warm-up, s | Compiler's time in a leader, s | µs a write at 750/s | µs a write, saturated |
| --- | --- | --- | --- | --- |
| Defaults | 65 to 76 | 9.9 to 11.2 | 349 to 389 | 98 to 114 |
| Lower thresholds | 54 to 67 | 10.9 to 11.8 | 378 to 390 | 98 to 124 |
| **And inlining to depth 7** | 28 to 37 | 6.2 to 6.9 | 387 to 404 | 107 to 119 |
| And inlining to depth 4 | 32 to 52 | 5.4 to 5.6 | 407 to 416 | 111 to 130 |

The last three columns are from three runs each of `scripts/write-cost` on a quiet machine, with data in memory. Depth 4 also made a
merge about 10% slower, and depth 7 did not. We pay 6 to 8% on every write because the cold minute is when promises get broken.

The first two rows leave out three warm-ups that ended early, after 34 to 39 s. The JVM adds a method's compile time only when it ends, so
one long compilation looked like 2 s of quiet, and one such node then led with writes of up to 126 ms. The look is now 3 s, and less inlining makes
compilations shorter.

## What the rehearsals had left out

The fault runs had clean restarts that held a write for 102 to 175 ms, so we logged each class that the nodes loaded through one restart, under transfers into a hot row. Two gaps showed.

- **A gateway had never seen a leader leave.** At its first, it built the codecs of the refusals and linked the router's retries, on the network thread and with every write waiting.
  That spanned 43 ms on an overloaded machine. Its throwaway shards now take transactions, and change their leader twice.
- **The rehearsed wait for a lock never waited.** An update is sent only when it is awaited, which was after the holder's commit. So a new leader had run neither a queue for a lock nor a hot row's line. Two other threads now queue
  behind a transfer, in every fourth round and across the handover.

| classes loaded, one run each | before | after |
| --- | --- | --- |
| by the gateway, during its first handover | 10 | 0 |
| of the shard's code, by the restarted node once it led again | 14 | 1 |

With cores to spare, [a clean restart](figures-before-0.6.0.md#clean-restarts) now holds a write for under 50 ms. We did not time the earlier code in that way, so the gain in time is not known.
Nor does this mend the fault runs. The three later misses that were traced, of 124 to 255 ms, came at no handover: a cold JVM was catching up beside a huge commit, on a machine with no idle core.

## What it does not mend

- When a whole cluster starts, every node is cold. The setup above is then about a second behind for its first 8 s of load.
- A gateway was not warmed [at first](fewer-steps-in-a-write.md#a-gateways-first-minute). On one core it took 7 to 9 s to keep up with 1,500 writes/s. The same options made that 4 to 7 s, but left the
  slowest write at over a second and cost 4% of its throughput, so gateways do not get them.
- Restarts in quick succession leave no warm replica. That is why `restart` waits, and why a stopping leader does.
