# The cycle at full size, after the first changes of 0.6.0

## The questions

A rehearsal on 16 machines, with three shards of the full size, asks two things. Do the measuring scripts work across machines? And what do a merge's first 4 s and its swap's 2 s wait for, on cold machines of two cores that are 3 ms apart?

The run on the reference layout then asks what one machine cannot answer. What does the slowest of 48 shards now wait for in each phase? Do writes keep their limits at 35,000 a second, now that a handover is cheap? Where does the cluster give way?
