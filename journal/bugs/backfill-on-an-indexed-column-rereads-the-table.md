# A backfill on an indexed column read all its rows for each batch

Found by independent model-run testing of 70dcf0bd. In 15 s it changed 450 of 400,000 rows, against 22,000 by a plain column.

**Cause.** A batch added a range of the key. The planner has no statistics, and prefers any index with a fixed column to a range.

**Fix.** A batch reads its keys and names each. A whole key beats every index, and a join starts from it too. The same script then changed 34,531 and 23,091 rows, on a crowded machine.

**Not chosen.** Hiding the condition from the planner would also hide a join's.

**Cost.** A batch carries up to 250 keys in each direction. That was not timed on a quiet machine.

**Tests.** `BackfillTest.itTakesNoIndexForItsConditionInPlaceOfABatchsKeys`, and the script of this name.
