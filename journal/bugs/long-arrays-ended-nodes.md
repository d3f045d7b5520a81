# Long arrays in one row ended nodes

**Found by** independent model-run testing of 921de399.

**How it showed.** A row of 100 arrays, each of 100,000 letters, ended a gateway of 768MB. A `max` or a `GROUP BY` over them ended two of three shard nodes.

**Cause.** A row's limit counts stored bytes, and a short element takes about thirty times as much as an object. The gateway decoded a whole row before it counted it. A shard counted the arrays that it kept by their stored size.

**Fix.** A decoded array of over 512 elements is a view of its bytes, as a large `jsonb` is. A shard counts the heap of the arrays in its groups, and refuses with `53200`.

**Test.** `JoinsTest.manyLongArraysInOneRowEndNoNode`.
