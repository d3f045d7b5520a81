# A rolling restart would have stranded a node of a cluster of 0.4.0

Found by reading, when 0.6.0 raised its oldest version to 6. It was never released.

**Cause.** A node binds its build's oldest version when it starts. Its peers on 0.4.0 then refuse it, and 0.4.0 refuses its folder.

**Fix.** `restart` first asks the catalog for the version, and refuses with both ways on. If no catalog answers, or it has no user's token, it goes on, since it may be what mends the catalog. A node of the earlier release that is refused logs what to do.

**Test.** The script of this name.
