# Nodes dropped TLS behind a local port forwarder

Found by a model-run review of what the code assumes of others, and then seen in a test.

**How it showed.** A forwarder on a node's machine, such as a sidecar or the port proxy of a rootless container, calls the node from loopback. The node took that for a caller on its own machine, and told it to drop TLS. Rows then crossed the network in the clear, and no setting prevented it.

**Cause.** The listener judged by the addresses of its own socket, which say nothing of the way before the forwarder.

**Fix.** The caller names its own socket in the handshake: a digest of both addresses, both ports and the kernel's boot id, sent as the TLS server name. The listener drops TLS only if its own end gives the same digest. Behind a forwarder the caller's port differs. On another machine it may be the same by chance, one time in some thousands, which is why the boot id is there.

| option | verdict |
| --- | --- |
| Always encrypt | The least code. But the JDK's AES-GCM does 30 MB a processor-second until the optimizing compiler has it (16 KB records, `-XX:TieredStopAtLevel=1`), and catalogs, small test nodes and most fault lanes never get that compiler. Local clusters would pay for no gain. |
| Drop TLS if the cluster file has only loopback hosts | Still wrong for such a file that is spread over tunnels. |
| Name the socket in `Hello` | That record must stay as it is, so that any two builds can tell why they do not fit. |
| Name it in the handshake | Chosen. 0.5.0 ignores the name and sends none, so no version gate is needed. |

A caller still does what the listener says. So the connections to a node of 0.5.0 are safe only once that node has been upgraded.

**Test.** `TcpTransportTest.aForwarderOnLoopbackReadsNothing`, which read the row before the fix.
