# An interrupted export lost the rows that it deleted

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** psql was killed after the first line of a lone `COPY (WITH ... DELETE ... RETURNING) TO STDOUT`. 29,938 of 30,000 rows were neither received nor kept.

**Cause.** A lone write committed before it sent a row, so that the gateway could always run it again.

**Fix.** A `COPY` of deleted rows commits once its last row has been written to the socket. In return, a crash of a leader meanwhile can give it 40001.

A plain lone `DELETE ... RETURNING` still commits first. Changing that would cost every such statement a round trip, and its promise to outlive a failover. PostgreSQL 15 keeps no more: a client that closed its socket after the first byte of such a result left no row on either, at five sizes from 5 KB to 30 MB.

**Test.** `OneInstantTest.anExportThatIsCutShortDeletesNothing`.
