# A merged migration merged again, and destroyed production's values

Between `merge apply` and `record-migrations`, a branch that was created or rebased had the merged schema and not its history. Its tool ran the migration again, and that merged with exit 0.
A column became NULL, a table's rows vanished, and two columns' values were exchanged. An automatic rebase could bring it about with nobody's help.

The guard of 0.5.0 saw only a new branch that dropped and added a column. The fix is no further guard: [the history commits with the swap](../history-with-the-swap.md).

[The script](../../regressions/merges/unrecorded-migration-runs-again-and-destroys-values.py) has the four forms.
