# A change of type changed what a check or an index means

Found by independent model-run testing of a7eaf504. After `refunded` went from `numeric` to `bigint`, `CHECK (refunded / paid <= 1)` stored a refund of 199 against a payment of 100, and a unique index on `refunded / 100` refused rows that it had taken.

**Cause.** `ALTER COLUMN ... TYPE` stripped the casts that binding had added, and typed the expression afresh, so the division became one of integers. PostgreSQL prints the stored expression with its implied casts, `refunded / paid::numeric`, and reads that again.
An earlier fix had copied one case of this, for `varchar`, without seeing the rule.

**Fix.** `KeptCasts` keeps every implied cast and each constant's type, and the special case for `varchar` is gone. The work lay in the casts that only one of the two systems has:

| we add, and PostgreSQL does not | so |
| --- | --- |
| `real` to `double precision`, and `date` or `timestamp` to a wider one, in a comparison | dropped: PostgreSQL has operators for those pairs |
| one type for a whole `IN` list of columns | the list is first split into comparisons |
| `char` to `text` under `length`; a precision's removal under `COALESCE` or `CASE`; the cast of `NULLIF`'s result | dropped |

PostgreSQL casts a compared `varchar` to `text` and we do not, so that cast is added. Where keeping the casts and typing afresh mean the same, the fresh form is stored: a query binds to it, and so still finds its index. Nothing that is stored changes.

**Not taken.** Printing the expression as PostgreSQL does and parsing it again would need the same table of exceptions, and would lose the revisions and recorded zones that keep a stored expression's results.

**What stays.** The stored form does not tell `CASE x WHEN 0.1` from `x = 0.1`, and PostgreSQL drops the cast on `x` only in the first. We keep it, so the expression keeps its meaning there. A refusal may have another SQLSTATE of class 42.
A check that 0.3.0 has retyped has lost its casts for good, and the changelog says to look at those.

**Tests.** `TypeChangesMatchPostgresTest` changes 18 types to each other, and back within a family, under about 110 expressions. It compares values and refusals with PostgreSQL's, for the stored expression and for its printed form. Without the fix, 757 cases differ.

**A second form.** Columns of a domain came later. PostgreSQL keeps their cast to the base type, so `refunded / paid` over a domain of `numeric` stays a numeric division when both become `bigint`. Ours became one of integers.
Keeping that cast would also turn `x > 0` into `x::integer > 0`, and PostgreSQL leaves it out in some places. So the change is refused where the cast would matter. A widening passes, and lifts the old type's range.
