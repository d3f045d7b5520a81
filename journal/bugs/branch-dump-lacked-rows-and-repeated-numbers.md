# A branch's dump lacked rows, and its sequences began again

Both dumps ended with status 0. The manual had a caveat for each.

- **Misfits.** A row that a branch has set aside is in no query's result, which a warning says. `pg_dump` hides warnings, so the row was missing in silence. In a dump's session the warning is now an error.
  That also refuses misfits that stay visible, most of which would have failed the load.
- **Sequences.** A branch guessed production's counter from the highest number in the columns that draw from it. With `DEFAULT 'INV-' || nextval(...)`, or an application that calls `nextval`, there is none, and the copy gave `INV-1` again.
  Refusing would have barred an ordinary schema, so the gateway now reads production's counter by way of the catalog. That is later than the snapshot, which only leaves a gap.
  The guess stays for serial columns, so that a paused branch with no other sequence can be dumped while production is down.

`DumpTest` has a test for each.
