# An equal key that was written in another way set off no action

Found by comparing keys of many types with PostgreSQL.

**How it showed.** Under `ON UPDATE CASCADE`, a parent went from `1 mon` to `30 days`, or from `1.5` to `1.50000`, and its children kept the old form. `RESTRICT` let such an update pass.

**Cause.** A change was detected by the value's bytes in an index, which are alike for equal values. PostgreSQL compares the parent's stored bytes.

**Fix.** If the key has an action on update, and a type other than integers, text and `uuid`, the two values are also compared as text.

**Test.** The end of `foreign-keys.sql`, in `StatementsMatchPostgresTest`.
