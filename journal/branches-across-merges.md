# Keeping 24 branches fed while the 25th merges

## Problem

When production swaps a table, the log continues in the new layout. Every other branch has trees that are functions of the
old one. Rebuilding them all would stop 24 feeds for as long as the merge itself took.

## Options

1. **Chain.** Keep the old table as a function of the new, and leave all else hanging from it. Nothing is rebuilt, but the
   chain grows with each merge, and every link costs a write for each row changed. It is also wrong for a dropped column:
   untouched rows keep their old values while changed ones read NULL, so the branch is no function of production at P, and
   a new seed would change it.
2. **Plan again and rebuild**, with the branch held meanwhile. Always right, and slow.
3. **Re-point.** Where the change has an exact inverse, a tree's entries are already those of "undo, then the branch's
   edits" applied to the new rows. Only its definition changes, and the depth stays one.

## Choice

Per table, in this order: a fresh plan if it needs no new tree (it frees the old table); else re-pointing; else a hold and a
rebuild. The hold is the pause's freeze, so `needs_rebase`, resuming after DDL, and a mirror that is seeded again all end
in the same step: plan against the mirror as it is, build, and thaw.

## Cases that re-pointing must refuse

Each looked safe until it was written down.

- **Production drops a constraint.** No byte changes, but the branch had no rule tree for it, since production enforced it.
  Its misfits would go unseen.
- **Production widens a column that the branch dropped.** The shared old table sets aside a row whose value no longer fits.
  That branch has no such column and must keep the row.
- **Production changes the key.** The overlay hides production's rows by production key, so those keys are translated when
  the branch's source version changes.

## Why own rows hide by production key

Tombstones in the branch's own key space are simpler. But after a new primary key, an own row and the production row that
it replaced can have different new keys, and the production row would come back. So the overlay is ordinary tables, plus a
set of hidden production keys.

## Undoing a conversion must be exact

The way back from `integer` to `numeric` was at first an ordinary cast. It is right for every row that existed at the swap, but
it showed a later 1.5 as 2: a value that production never held, on a branch that passed `verify`. It is now an `ExactCast`,
which converts its result forward again and fails unless that gives the same value. One rule covers digits, times of day,
floats and text, where a list of lossy pairs would have missed some. It is strict: after `integer` to `text`, `007` is a misfit.

The way back ends at the old type, and the branch's edits start there. So if production makes an `integer` a `text` while a branch has made it a `bigint`,
a later `5000000000` is a misfit, which is warned of and listed. A short cut from `text` to `bigint` would show it. We left it out: the two changes conflict anyway,
and replicas plan these trees while they apply the log, so an old entry would replay differently.

The same check as a `CASE` over existing expressions would name its operand three times, and so triple with every merge.

## A rebase that was refused for ever

Hidden keys are translated when a rebase swaps. But the rebase is checked before that, against production's new rows. If the
branch was held while production changed the key, each own row seemed to collide with the row that it replaces. The checker
found it with a merge that both rewrote values and changed the key. The check now translates the keys for itself.

## A bug that a test found

Widening an integer changes no stored byte, and the planner first treated "same bytes" as "same table". Production then kept
its root across the swap, an older branch kept reading it, and showed 5,000,000,000 in an `integer` column. A table is now
the same only if its layout is.
