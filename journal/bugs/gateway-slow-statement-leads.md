# Three reports of statements that did not end

**Found by** independent model-run testing of 03e44ccd, which left no scripts for them.

Each was tried once, on a gateway of 512MB, after the fixes for [slow expressions](two-slow-selects-freeze-a-gateway.md) and [jsonb's size](sorting-jsonb-kills-gateway.md).

| report | result |
| --- | --- |
| `(1e-16383) ^ (-2147483648)` ignores its timeout | It overflows at once: see [the tiny numeric](one-tiny-numeric-stalls-every-branch.md). `CostlyExpressionsTest` holds it. |
| `GROUP BY` over 20,000 jsonb documents ran past 60 s | With distinct documents of 1 KB it gets `53200` after 5 s, since the groups are counted at their real size. |
| `BETWEEN` nested 15 deep ignores its timeout | With constants it ended in 0.7 s. The limit on tokens bounds the copies, but planning still does not heed a timeout. |
