# Production did not settle under merges that follow each other

**Found by:** The project's own records: not `settled` in four minutes, with a merge every 50 s.

**Tried.** Five merges in a row each dropped a column of 600,000 rows, beside one client that updated without a pause. Three times on a machine with idle cores, production settled 4 to 6 s after the last.
With most cores busy it took 35 to 53 s. With five times more work than cores it had not settled after 150 s.

**No change.** `settled` means that nothing is left to do, so it is rightly false while merges keep leaving purges. A purge gives way to writes down to a floor, records each piece, and so ends. No command waits for it but `bench`, which gives up after 10 minutes and says so.
