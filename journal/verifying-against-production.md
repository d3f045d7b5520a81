# Verifying a branch against production at P

## Problem

Production keeps no old versions, and by the time a branch reports P, production has moved on. Comparing the branch with
the mirror alone would miss any fault in the seed or the feed.

## Options

- **Compare the running digests** that every tree keeps. Instant, but it proves only that both sides were told the same
  things, not that they hold them.
- **Pin production at each position that a branch might stop at.** A paused branch would pin production's disk.
- **Let the mirror meet production.** The feed stops, production pins its present position Q, and the feed runs to exactly
  Q and takes a snapshot. Production pinned after the feed stopped, so Q is never behind the mirror.

## Choice

The third. The feed is the only proposer, so doing the meeting on its thread needs no lock, and it stops for one round
trip. Both sides then scan, and exchange a digest for each 4 MB; rows are sent only for a run that differs.

For a paused branch, production's rows at Q are taken back to P with before-images from production's log. Using the
branch shard's own before-images would be cheaper, but would check the freeze against itself.
