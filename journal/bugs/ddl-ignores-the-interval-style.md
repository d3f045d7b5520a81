# DDL ignored the interval's style

**Found by:** Model-run testing.

**How it showed.** Under `IntervalStyle = iso_8601`, which Rails always sets, `ALTER span TYPE text` wrote `1 day` where a query gave `P1D`. So did a `USING`, a new column's default and a migration's `UPDATE`.

**Cause.** A statement of DDL took its session's time zone to the catalog, but not its style.

**Fix.** The style travels with each statement. All four fill existing rows through one method, which under `iso_8601` refuses with `0A000` a value that prints an interval:
a cast to text, also of an array, or a stable function that takes any type, such as `concat`, `format` or `to_jsonb`. Other DDL on intervals runs as before.
A check that prints an interval could never be created, but a change of type could make one. That is now refused in either style, since PostgreSQL would judge each row in its writer's.

**Not chosen.** Storing the style beside the zone would give PostgreSQL's text. But two branches' conversions with the same SQL could then differ, so the diff, the conflict rules and reverts would each have to know of it.

**Test.** `IntervalTextsTest`, and [the script](../../regressions/sql/ddl-ignores-the-interval-style.py).
