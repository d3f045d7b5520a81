# The shard's loop does not wait for the disk
