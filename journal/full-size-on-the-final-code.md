# The cycle at full size, on the final code of 0.6.0

## The questions

A rehearsal with six shards of the full size asks whether the parts that this release has never run across machines work at all: 25 branches, a backup, and a zone lost during a merge.

The run on the reference layout then asks which targets the release meets, when every phase waits for the slowest of 48 shards. Where does the cluster give way, and do more gateways move that point?
