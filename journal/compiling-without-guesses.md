# Compiling without guesses

## The problem

At full size a new leader was slow for ten seconds although it reported itself warm, and a merge moved 39 leads of 48.
`scripts/new-leader` repeats the first on one shard.
