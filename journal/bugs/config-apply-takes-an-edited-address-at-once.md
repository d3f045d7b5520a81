# `config apply` took a running node's edited address at once

Found by independent model-run testing of b42ca4f9.

**How it showed.** The applied file gave a running shard node another port. Writes went on over the open connections. Once that node restarted with its own file, nobody reached it.

**Cause.** [An earlier fix](drained-id-cannot-be-added-again.md) has every node follow an address that changes in the layout, and `config apply` put any address of the file there.

**Fix.** Within one generation the layout keeps a machine's address, unless the catalog's leader was itself started with the new one. So an edited address takes effect at restarts, as the manual says.

**Passed over.** Following only the addresses of newcomers would leave a node that missed a drain calling the drained machine.

**Test.** The script.
