# Large rows from many clients stalled the others

**Found by:** The project's own records. A hundred clients that sent 4 MB each had held others for up to 16 s, on nodes that ran TLS without the optimizing compiler.

**It did not show again.** The script has 60 such clients for 15 s, on two shards of three replicas. In one run on a busy machine the slowest small update took 0.6 s, and no node exited.
That run had no TLS, and did not count how many large updates were refused for lack of room.

Nothing was changed for it. Small requests still share a connection to the shard with large ones.
