# A foreign key keeps its place among the actions when its column gets a new type

**Found by:** The project's own records. It is open.

**How it shows.** A child has a `CASCADE` key and then a `NO ACTION` key to one parent. After the first one's column becomes `bigint`, deleting the parent gives `23503` in PostgreSQL, and passes here as before. With the keys the other way round it is the reverse.

**Cause.** Keys act in the order of their ids. PostgreSQL drops such a key and adds it again, and here it keeps its id.

**Tried.** A new id at each change of type gave PostgreSQL's answer. But a merge knows a key by its id: a branch that had widened the column then conflicted with production's renaming of the key, as if it had dropped it. That was left out.

**Test.** The script shows it.
