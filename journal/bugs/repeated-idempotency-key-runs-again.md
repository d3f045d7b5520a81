# A repeated request ran again

Found by independent model-run testing of 03e44ccd. Repeated with their `Idempotency-Key`, an approval approved a later `DROP COLUMN`, `POST /users/guest` brought back a removed administrator, and `PUT /users/dan/roles` gave back a lost role.

**Cause.** Each route looked after the key for itself. Branch commands and reverts did. The other seven merge commands relied on being idempotent, which holds only while the branch has the same merge. Of the four routes for users, one did.

**Fix.** Every command writes a `Receipt` in the same log entry as its effect, also when it finds nothing to do (`Caller.once`). A repeat changes nothing, and answers about the merge that the first reached.
A request for a token must give a new one, since tokens are not stored. It does so only while the user still has the token that this key issued, and leaves the roles alone.

**Siblings.** A key with another body was taken for a repeat, so the new body was ignored with status 200 (from the project's own records). It is a `bad_request`.
Keys shared their 2,000 places with the results of DDL, so a long migration could push one out. Receipts have their own.
`apply`, `swap`, `pause`, `resume` and `cancel` take the `id` of the merge that the caller saw.

**Cost.** The catalog's log has a new kind of edit, and its state a new trailing field. A command that changes nothing is logged too.

**Test.** `RepeatedRequestTest`, which also restarts the catalog between a request and its repeat.
