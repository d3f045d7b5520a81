# A subquery that draws once was newly refused

**Found by:** Independent model-run testing of 2971ff5c.

**How it showed.** After the fixes for draws and effects, and in no release, three statements that 0.4.0 answered got `0A000`. A view of one of them could no longer be read.

**Cause.** Several forms are written out as comparisons that repeat an operand. A test on the text refused any that drew.

**Fix.** The binder binds such an operand once, so a subquery in it is one subquery. A value that draws or has an effect is held by the gateway while its form is computed. The test on the text is gone: what an expression does follows from the functions that it is bound to. DDL still refuses these forms, as in 0.4.0.

**Test.** `evaluation.sql`, and `RandomCounts`, which puts a counting call in each position and compares the count with PostgreSQL's.

**What failed.** The first fix let two of the three statements through, and kept the refusal of the third.

**Cost.** A condition that holds a drawn value is tested on the gateway.
