# Five untrue reports about nodes

Found by independent model-run testing of 03e44ccd.

**How it showed.** `down` said "Stopped" in a folder that had been renamed. A replaced gateway kept `/health` at 200. `restart` waited in vain for a node that
is process 1 of a container. `config check` passed a zone that holds all gateways, and stopped at the first missing setting.

**Cause.** Each command trusted a stand-in: a process's arguments, having once had the users, a process id, the replicas alone, the first exception.

**Fix.** `down` asks the nodes afterwards, and fails if one answers. A node that has been refused as replaced is not up. `restart` also compares the time at
which a node started. `config check` warns of gateways, and gathers what nodes leave out with the other mistakes. A gateway that is merely cut off still answers
200.

**Test.** `TcpTransportTest.aNodeKnowsOnceItIsRefusedAsReplacedUnlessByABranchNode`, `RestartCommandTest` and `PlacementTest`. Only the script
`operators-commands-report-the-wrong-state` covers `down`.

**What failed.** At first only the catalog's refusal counted, and the script still showed the gateway as healthy. Its connection to the catalog lay idle,
and only the shards had refused it. An idle gateway still learns only with its next client.
