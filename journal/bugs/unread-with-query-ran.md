# A WITH query that nothing read still ran

`WITH a AS (SELECT 1 / id FROM t), w AS (INSERT ...) SELECT 1` failed, and an advisory lock in `a` was taken. PostgreSQL never runs `a`.

A query of `WITH` must not see the statement's writes, so one that comes before a write runs first. That step was planned when the query was
bound, before anyone knew whether it would be read. Now each query notes those that it mentions, and the step stays only if the statement or a write
reaches it. One that is mentioned still runs to its end, where PostgreSQL would stop at a `LIMIT`; the manual says so.

The generated queries missed it because their `WITH` queries neither fail nor have effects.
