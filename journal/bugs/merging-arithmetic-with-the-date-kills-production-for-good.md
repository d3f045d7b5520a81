# A merge that computed with the date ended production at every start

Found by independent model-run testing of 70dcf0bd. After `USING extract(year FROM current_date)::int - age`, the next write ended the node.

**Cause.** `Preimages.solve` took any operand without columns for a constant, and put it into the way back outside its `Pinned`. From there it had [the same cause](merging-time-to-text-kills-production-for-good.md).

**Fix.** The constant is pinned to the moment of the merge. A mapping that 0.4.0 logged makes misfits in the kept tree; the revert plans the right one, finds no tree for it, and builds it. Letting the old mapping run would have passed its own check and stored ages as of 1970.

**Tests.** `ConversionCycleTest`, and the upgrade script named there, which checks the ages after the revert.
