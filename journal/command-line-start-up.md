# Starting the command line

## The problem

A command should start in under 300 ms, and took 350 to 550. Against a server with TLS, one that waited for a branch used over
2 s of processor time.

## What it was

- **picocli was never in the class cache.** It is compiled for Java 5, and JDK 25's AOT cache leaves out such classes, and ours
  that depend on them. The log of loaded classes showed 168 of picocli's read from its jar at every start.
- **picocli looks for Groovy**, and a class that is missing makes the JVM open every jar. That was 60 of the main thread's 300 ms.
- **Every request made a new TLS connection.** `HttpsURLConnection` keeps a connection only for the very same socket factory, and
  `SSLContext` makes a new factory each time it is asked. The first connection also sets up the system's default trust store,
  unless a default factory is set. Both were found by reading the code. With all the changes here, `branch list` over TLS went from 761 ms to 590
  on a busy machine, and its processor time from 1.3 s to 0.9. That still misses the target.

## Options for the cache

Medians of nine alternating runs of `branch list` on a busy machine, in two series. Compare only within a column.

| cache | ms | ms |
| --- | --- | --- |
| AOT cache, rehearsed with and without TLS | 583 | |
| AOT cache, trained on the very command that was timed | 367 | 337 |
| Class data archive | 400 | 356 |
| Class data archive, without the lines that link picocli | | 301 |

The last was chosen. Our guess had been that a fuller rehearsal would make the AOT cache faster. It made it slower, because
that cache loads all of its classes before `main`, wanted or not. The older kind of archive loads each class when it is needed,
so rehearsing TLS costs a plain command nothing. It also takes old classes, as long as nothing links them while it is written.

## Result

In nine alternating runs on a busy machine, the median `branch list` went from 373 ms to 298, and `--version` from 434 to 258.
So the target is only just met, and only without TLS. What remains is mostly the set-up of Jackson and picocli.
