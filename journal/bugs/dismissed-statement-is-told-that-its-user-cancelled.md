# A statement on a connection that was ended was told that its user had cancelled it

**Found by** independent model-run testing of 3419548c, and by a run of all scripts.

**How it showed.** When a gateway started afresh after an accepted loss, or a user was removed, a running statement got `57014`, "due to user request". The promised `57P01` came only with the client's next read. A pool could take the connection for sound.

**Cause.** Ending a connection cancelled its statement in the same way as a client does.

**Fix.** The cancellation carries the reason, which the statement gets as a fatal error. One whose outcome is unknown still gets `40003` first.

**Test.** `LoginTest.aRemovedUserLosesARunningSession`, which had expected the wrong code. The script `returning-replica-acknowledges-entries-it-does-not-store` was older than the gateway's fresh start, and now connects again once.
