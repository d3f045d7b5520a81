# A late post hid the users of another history

Found by the project's own checks of 6583c879: `RestoreTest.usersOfAnotherHistoryAreNoticedThoughAsManyChangesWereMade` failed in one of two full runs.

**How it showed.** With three replicas, production was down while a user was added, and came back from a copy that had added another. It took the catalog's users, and `status` said nothing.

**Cause.** `UserPublisher` repeats a post until every shard has answered, and a shard took any post with a higher version. Only the publisher's periodic looks spared another history's users.

**Fix.** A post to production carries the catalog's histories, and the shard's leader keeps users that none of them gave. That holds for the posts of commands and restores too, and it is the test by which the catalog finds itself older, so no cluster that it calls sound refuses a post. The branch cluster still takes any.

**What failed.** The test was first made to wait for the last post, which only avoided the bug. That wait is gone. A look before each post would have left a race, and posting over the version just read would have made concurrent commands refuse each other.

**Cost.** It waits for `upgrade finish`, so both tests now begin with that. A post grows by about 8 bytes for each leader that the catalog has had, up to 4,096.

**Tests.** That one, `usersOfAnotherHistoryOutlastARepeatedPost`, and `regressions/access/late-post-hides-users-of-another-history.py`.
