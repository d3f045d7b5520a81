# PostgreSQL refuses the dump of a column `xmin`, or of a generated cast of an array

**Found by:** The project's own records. It is open.

**How it showed.** Loading such a table's dump into PostgreSQL 15 fails at its `CREATE TABLE`.

**Cause.** Anabranch has no system columns, and an array's text depends on no setting here unless its elements' does. PostgreSQL reserves six names, and takes no array's text for immutable.

**Tried for the names.** Printing another name would not mean the same. A new column of such a name was refused with `42701`, unless `anabranch.loading` was on. Independent model-run testing then found that an existing table's printed schema no longer loaded here by itself, which is promised, so that was taken back.

**Tried for the cast.** PostgreSQL gave `42P17` for each other spelling: `array_to_string`, `concat`, `format`, `to_json`, `textin(array_out(...))`, and casts through `text[]` or `varchar`. A function in the dump would not load here, and a plain column would not be computed. Refusing the cast would break generated columns that the manual offers, so it stays a known issue.

**Test.** The script shows both.
