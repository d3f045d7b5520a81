# `--keep` freed nothing in a bucket with versions

Found by a model-run review of what the code assumes of others, and then seen on SeaweedFS 4.18.

**How it showed.** In such a bucket a deletion only adds a mark. Every expired file stayed, with the rows that production had deleted, and so did each of the 43,000 versions a day of `latest`. The status was clean.

**Fix.** After it has deleted a folder's expired files, the sweep lists that folder's versions, and erases those whose names are expired by the same rule. It does so only once an answer of the store has named a version, so other buckets get no new request and need no new right. If the bucket refuses, the sweep still deletes, and the status and its alert name the problem.

| option | verdict |
| --- | --- |
| Only warn | The rows would still be there. |
| Erase each file's versions as it is deleted | A crash in between, or an earlier release, leaves versions that nothing lists again. |
| Erase every version that is not current | People turn versions on to undo a wrong deletion, and that would end it. |

The marks go after the versions. Otherwise a refusal in between would bring back an index whose other files are gone.

**Cost.** Two more listings of each folder at each new base.

**Tests.** `S3BackupTest.whatExpiresInABucketWithVersionsIsGoneAndNothingElse`, which failed before, and `SweepTest.versionsThatCannotBeErasedAreReportedAndStopNoDeletion`. Amazon's own service was not tried.
