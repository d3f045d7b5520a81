# Errors named their constraint only in the message

**Found by:** Model-run testing of 0.5.0.

**How it showed.** psycopg's `error.diag.constraint_name` and its like were empty, so a framework could not tell which input of a form was wrong.

**Cause.** An error had a state, a message, a detail and a hint, in each of the three records that carry one between nodes.

**Fix.** It also has a `SqlSubject`. `Violation` makes each rule's message and subject together, for shards, gateways and the catalog.
A subject is sent or stored only from version 7, so during an upgrade the fields stay empty. It holds names and no values, so redacting a failure leaves it.

DDL that fails on a row was the hard part. Its error comes from a misfit, of which a tree stores only the message. A subject in a tree's guards or in an `UPDATE` edit's would have changed stored definitions,
and the shards' trees of 0.5.0 would have had none. So the catalog looks for the rule of the new table that gives just that message. It compares whole messages, since a name can hold quotes.
Parsing messages at the gateway would have needed no new version, and was rejected for that reason.

If DDL makes a primary key of several columns that could each be NULL, the error names the table and no column.

**Test.** `StatementsMatchPostgresTest.errorsNameTheSameObjects` compares the fields with PostgreSQL's, for writes, deferred checks, rows of new tables and DDL. `StatementRequestsTest` holds the gate.
