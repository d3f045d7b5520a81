# A lone `COPY` failed beside a slow swap of another table

**Found by:** the project's own records, which had such a `40001` and no cause. This is one way to get it, and the script shows it on 0.4.0.

**How it showed.** A `COPY` of 60,000 rows got `40001`, though no merge touched its table.

**Cause.** A large commit on an armed shard asks for the swap to be aborted, and fails if no answer comes in 170 ms. Other lone statements are then run again. A `COPY` was only if the schema had changed, and an aborted swap changes nothing.

**Fix.** It starts over after that error too, up to seven times.

**Test.** The script.
