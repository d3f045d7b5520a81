# A gateway that ran on through a restore kept what the shards had lost

Found by independent model-run testing of the fixes for restored folders. **It is open**, with this script and `running-gateway-spoils-a-restore-from-one-moment`.

**How it showed.** The catalog and all shards were put back from one moment, and the gateway was left running. Once a later DDL reached the version of its cached schema, an `UPDATE`
stored into another column. And its first write logged the id of a lost cut, which made the catalog look older than production for good.

**Cause.** A gateway knows schemas and cuts by counters, which a restore takes back and uses again. By reading, the same goes for its users and its leases of serial values.

**What was weighed.** Nothing was built, for lack of time to put it through the fault suite. The manual now says to stop the gateways, which is no fix.

| Option | Against it |
| --- | --- |
| Forget everything after an outage | A plain partition would then break the order of a connection's commits |
| Poll a shard, and exit if its counters fall | A write that waits for the shard is sent again before the poll is answered, and a change just before the stop is missed |
| Send a committed position, term and index, with every request, and let the shard refuse one that contradicts its landmarks | This would be exact. It touches every request, and the gateway must then start afresh |
