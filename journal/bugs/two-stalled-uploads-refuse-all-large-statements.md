# Two stalled uploads refused all large statements

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** Two clients began a parameter of 7 MB and fell silent. Every other message over 64 KB then got `53200`, for as long as their sockets stayed open.

**Cause.** A message takes its room when its length is read, and nothing limited how long the rest could take.

**Fix.** A message that lacks room evicts holders that have sent less than 64 KB in 10 s. One that is inside a message is disconnected. One whose `Execute` is late only loses the room, since its portal is counted elsewhere.
A slow client is left alone while nobody needs its room.

**Test.** `MessageReaderTest`, the two tests of a client that stalls.

**What failed, and what is left.** A client that sends a large query and then does not read its result still holds the room.
