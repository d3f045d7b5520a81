# Faults at the peak, on many machines

## The questions

One machine cannot cut a zone off, cap a disk or lose packets without touching every other node. Runs of six and twelve full-sized shards at the peak's rate ask three things.
How long does each fault hold writes, before and after the changes? Where does a leader's time go on machines whose packets are dear? Do the changes to the copy, the alter and the merge hold on cold, slow machines?
