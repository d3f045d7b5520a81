# Heavy inserts stall a branch's feed at a new key

**Found by** independent model-run testing of 55f8bd5e. **Open**, with no script.

**How it shows.** 120 clients insert 200 rows at a time into a branch that has a key of its own and about a million own rows. Another branch merges a new key. One shard then stayed unfed for 45 s, until the inserts stopped. 3419548c stalled too. Each was seen once, and no row was wrong.

**Likely cause.** The inserts add holds faster than the slices move them to the new key.

**Not tried.** Slowing the branch's writes while its holds move should end it.
