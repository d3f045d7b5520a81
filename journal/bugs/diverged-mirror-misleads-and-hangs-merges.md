# The hold of a diverged mirror outlasted its cause, and hung `merge apply`

Found by independent model-run testing of the fix for writes that production has lost. That the finding was only in memory was in the project's own records.

**How it showed.** Production ran on an older copy for a moment, and then got its latest folder back. Branches still said that it had lost writes. While the older copy ran,
`merge apply` never returned.

**Cause.** The hold ended only when an entry followed the mirror's last, so an idle production never ended it. A merged branch takes production's schema once the feed has brought the
swap, which a held feed never does. And a new leader of the branch shard did not know of the hold, so it could seed again over the only copy of the lost rows.

**Fix.** The hold is an entry of the branch shard's log. It also ends when production's entry at the mirror's position is the mirror's own. A switch that waits for a held feed
fails, so a merge ends with its usual warning that the branch kept its schema, and a rebase with the reason.

**Test.** `DivergedMirrorTest`, and the script.
