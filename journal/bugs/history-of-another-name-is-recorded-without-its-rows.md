# A history of another name was recorded without its rows

Found by reading the new guard, and then shown on a cluster. Shards order writes only against the histories that they know by name. For any other, three
ways led round the guard:

1. `record-migrations --table` after no request, or after one without `--history-table`. Nothing had taken the table for a history.
2. `branch reset --table DATA` kept the history and forgot the rows, so the request passed.
3. A migration of rows alone after the request was taken for a test, since the edits were the same.

**Fix.** The catalog tells `record-migrations` which tables were written side by side and never judged. Shards remember the tables of a partial reset until
a whole reset or a merge. An earlier verdict ends when a named history has more own rows than it had then.

**Left.** A history of another name that updates its one row in place does not grow, so the third form is not seen there. Telling the shards the name when the
branch is created would put its writes in order like any tool's, and would replace all three rules.

`DataMigrationTest` has each form.
