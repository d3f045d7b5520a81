"""A cluster with a table `t` and a history of numbered migrations, for scripts about branches that share some."""
from lib import Bug, Cluster


def or_a_new_branch(main):
    """Takes the one documented refusal for right: both sides have run or undone the same migration."""

    def script():
        try:
            main()
        except (Bug, RuntimeError) as stop:
            if "both sides have run or undone" not in str(stop) and "both sides have moved" not in str(stop):
                raise
            print("refused:", stop)

    return script


class Stack:
    def __init__(self, migrations):
        self.migrations = migrations
        self.cluster = Cluster(shards=1, memory="512MB")
        self.cluster.sql(
            "production",
            "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
            "CREATE TABLE t (id int PRIMARY KEY, a int)",
            "INSERT INTO t VALUES (1, 10)",
        )

    def migrate(self, branch, *versions):
        """Runs, on a new branch, those that production does not list."""
        listed = self.cluster.sql("production", "SELECT version::int FROM schema_migrations")
        due = [
            f"{self.migrations[v]}; INSERT INTO schema_migrations VALUES ('{v}')"
            for v in versions
            if (v,) not in listed
        ]
        self.cluster.branch(branch, "SET anabranch.migration = on", *due)

    def release(self, branch):
        """Merges a branch, checks its history, and gives nothing if a step refuses."""
        for step in ["merge", "request"], ["merge", "approve"], ["merge", "apply"], ["record-migrations"]:
            code, answer = self.cluster.cli(*step, branch)
            if code == 3:
                return print("refused:", answer)
            assert code == 0, answer
        return True
