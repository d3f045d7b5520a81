# Many duplicates hid a row from a query by index

Independent model-run testing of 00c1ba66 suspected it from the code. A query through a branch's unique index missed a row on which the index's expression fails, if over 20,000 duplicates came before it among the misfits.

**Cause.** The search for rows that an index lacks stopped there, and said so only if it had found one.

**Fix.** Only the rows that the index lacks count towards that limit. The search passes up to 500,000 misfits, and then gives `54000`.

**Cost.** A range of such an index reads all its misfits, where it read the first 20,000.

**Test.** `OwnUniqueValuesTest.manyDuplicatesHideNoRowThatTheirIndexLacks`.
