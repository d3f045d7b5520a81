# The catalog knew only the gateways of its own cluster file

Found by independent model-run testing of b42ca4f9.

**How it showed.** After one gateway was added and the other retired, `url` named the retired one. The API's status listed it as down, and neither that nor the list of sessions had the new one.

**Cause.** `Nodes` took its gateways from the file with which the catalog had started.

**Fix.** It leaves out those that the layout has retired, and adds any that has a connection open to it. Gateways call every catalog node at their start, and every 10 s.

**What stays.** An added gateway that is down is not listed until the catalog has the new file.

**Test.** The script.
