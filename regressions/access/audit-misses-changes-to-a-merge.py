"""Two commands change a merge and leave nothing in the audit log.

A second `merge apply --keep 0s` takes a queued merge's chance of a revert away, and `record-migrations` marks a merge
as recorded. The control gives the same `--keep` after the swap, and records nothing.
Since 0.6.0 the swap records, and that must be in the log.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "INSERT INTO t VALUES (1, 5)",
    )
    keeper = {"ANABRANCH_TOKEN": cluster.must("user", "add", "keeper", "--role", "developer,application")["token"]}
    missing = []

    def audited(user, token, *words):
        def entries():
            return [entry for entry in cluster.must("audit")["entries"] if entry["user"] == user]

        before = entries()
        cluster.must(*words, env=token)
        if entries() == before:
            missing.append(" ".join(words))

    cluster.branch("ahead", "ALTER TABLE t ADD w int", "INSERT INTO schema_migrations VALUES ('1')")
    cluster.must("branch", "create", "drop-v", env=keeper)
    cluster.sql("drop-v", "ALTER TABLE t DROP v")
    cluster.merge("ahead", "--postpone-swap")
    assert cluster.merge("drop-v", "--no-wait", "--keep", "2h")["state"] == "queued"
    if not CONTROL:
        audited("keeper", keeper, "merge", "apply", "drop-v", "--no-wait", "--keep", "0s")
    cluster.must("merge", "swap", "ahead")
    print(
        "applied with --keep 2h, and revertible until:", cluster.must("merge", "wait", "drop-v").get("revertible_until")
    )
    if CONTROL:
        audited("keeper", keeper, "merge", "apply", "drop-v", "--no-wait", "--keep", "0s")
    else:
        entries = [(entry["user"], entry["action"], entry["subject"]) for entry in cluster.must("audit")["entries"]]
        if ("admin", "merge.recorded", "ahead") not in entries:
            missing.append("the recording at the swap")
        assert any(merge["recorded"] for merge in cluster.must("merge", "history")["merges"])
    if missing:
        raise Bug(f"these changed a merge, and the audit log has no entry for them: {missing}")


run(main)
