# Commands for a copy of a local cluster reached the original

Found by independent model-run testing of 03e44ccd.

**How it showed.** `up --dir COPY` reported success while the original ran, and a `TRUNCATE` meant for the copy emptied the original.

**Cause.** A copy has the same ports and credentials, and the commands believed whichever node answered on a port.

**Fix.** An answer counts only if its data folder is the one in the folder that was named. `up`, `start-node` and every command that calls the catalog refuse
while another copy answers, and `status` says which folder has the ports. A command looks only when the folder's own process is not found, so the usual case
makes no further request. `down` also said "Stopped" for a node whose file in `run` was gone; it fails and names the process.

**Test.** `LifecycleTest.mistakesGetTheirExitCodesAndChangeNothing`.
