# A gateway that was put back in the file had no way in

Found by independent model-run testing of the fix that refuses retired nodes, which caused it.

**How it showed.** Nodes that had restarted without the gateway refused it when it came back, and it said that another machine had replaced it. `restart`, which would have given them
the new file, waits for every node to be up.

**Cause.** The id was retired in every generation.

**Fix.** Only the generations that a file has named are retired, so `config replace` brings the gateway back with no restart. The refusal says so. The old certificate stays
refused, since it may be why the gateway was taken out; the script was changed to issue a new one.

**Test.** `PlacementTest.aGatewayThatIsTakenOutOfTheFileIsRefusedUntilItIsPutBack`, and the script.
A second reader asked that the script also play the old certificate. The gateway's log then names the remedy; `status` says only that it waits for the shards.
