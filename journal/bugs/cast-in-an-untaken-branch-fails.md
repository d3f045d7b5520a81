# A cast of a constant failed in an untaken branch

**Found by:** A lead from independent model-run testing of 70dcf0bd.

**How it showed.** `CASE WHEN 'a' ~ '^[0-9]+$' THEN 'a'::text::int END` gave `22P02`. Drivers that write values into the text send that.

**Cause.** The binder converts a constant at once.

**Fix.** Under `CASE` or `coalesce`, a statement keeps a cast that fails, and raises its error if it gets there. A view, default or check is still refused as it is made, so that nothing is stored which 0.4.0 could not bind.

**Test.** `evaluation.sql`.
