# DDL on a schema or a view ran beside a merge that needed it

Suspected by independent model-run testing of 70dcf0bd. A `ready` merge created a table in a schema, or commented on a view's column. Production's `DROP SCHEMA` or `DROP VIEW` ran, where `55006` is promised, and the merge was refused at its swap.

**Cause.** `Footprint` kept its own list of what a change touches, with neither.

**Fix.** It holds every object of `ObjectChange`'s list, their schemas, and the columns of views. Shards compare footprints while they apply their logs, so they keep the old, smaller one.

**Tests.** `EveryComponentTest`. It also finds every reference between objects by reflection, and requires `Footprint`, `Dependencies` and the conflicts of an `UPDATE` to know it. A new component or kind fails that class until its schema has an example.
