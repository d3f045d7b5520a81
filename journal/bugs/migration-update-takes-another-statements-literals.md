# A migration's UPDATE takes another statement's literals

**What happened.** In a migration session over the simple protocol, `UPDATE t SET s = 'two' WHERE n = 2` made the edit of an earlier `UPDATE t SET s = 'one' WHERE n = 1`. The diff showed the earlier statement. No release had it.

**Cause.** The gateway turns literals into parameters, so that statements of one shape share a plan. The shared statement keeps the text of its first user, which nothing read for its meaning until edits were made from it.

**Why the tests missed it.** JDBC sends the extended protocol, and Django's and Alembic's updates followed DDL in their transaction. Neither way lifts literals. It was found by reading.

**Fix.** A migration session lifts no literals.

**Test.** `MigrationSessionsTest.simpleQueriesThatDifferOnlyInTheirLiteralsKeepTheirOwn`.
