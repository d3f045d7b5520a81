# A late post hides the users of another history (open)

Found by the project's own checks of 6583c879: `RestoreTest.usersOfAnotherHistoryAreNoticedThoughAsManyChangesWereMade` failed in one of two full runs.

## Cause

A change of users is posted to the shards by its command, and again by `UserPublisher`, which repeats it until every shard has answered. A shard takes any post with a higher version. The test put its shards back between the two posts, so the second replaced the other history's users, and the catalog had nothing left to notice.

With a delay of 150 ms before the publisher's post, the test failed 8 times of 8.

## What was done

The test now puts the shards back only after the publisher has begun its periodic looks. With the same delay it passed 8 times of 8. Its check is unchanged, and those looks still must not replace the users.

A second reader judged that this eases the test, since the order that it now avoids is a real bug. So `usersOfAnotherHistoryOutlastARepeatedPost` plays that order every time, and is expected to fail.

By reading, real shards meet it if they come back from another history's copy while a post is being repeated. That goes on for as long as any shard is down. They then have the catalog's users, and nobody is told that they had others. A fix needs the shard to refuse a post unless it holds a version that the catalog knows, which is a new message. A look before each post would narrow it. Neither was tried.
