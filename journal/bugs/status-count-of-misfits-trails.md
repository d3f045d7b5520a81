# A status's count of misfits trailed the rows

Found in the project's own records.

## How it showed

A branch had over 100 own unique values on a shard. A row of production's that shared one showed on the branch, and `branch status` did not count it yet.

## Cause

The status took its count from the report on all branches, which has only the result of the last background search.

## Fix

The status asks each shard for a count of this one branch. The shard searches if any of the trees has changed since its last search.

## What stays

If a table's last search took over a second, or the shard does not answer in two, the last count stands: the console asks again and again, and searches would pile up. The status [now says so](listed-count-of-misfits-trails.md). The warning on queries still comes from the background search.

## Tests

The script of this name, which `./check` runs.
