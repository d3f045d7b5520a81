"""A cluster with a table `t` and a history of numbered migrations, for scripts about branches that share some."""
from lib import Cluster, expect


def production(cluster):
    """Production's columns, constraints and rows."""
    columns = cluster.sql(
        "production",
        "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2",
    )
    rows = {table: cluster.sql("production", f"SELECT * FROM {table}") for table in dict(columns)}
    constraints = cluster.sql("production", "SELECT conname FROM pg_constraint ORDER BY 1")
    return columns, constraints, {table: sorted(each, key=str) for table, each in rows.items()}


def expect_refusal(cluster, branch, what):
    """The one documented refusal, of a request and of a rebase alike: both sides have `what`. Production must stay."""
    before = production(cluster)
    reason = f"both sides have {what}"
    for words in ["merge", "request"], ["branch", "rebase"]:
        code, answer = cluster.cli(*words, branch)
        said = reason in str(answer) and "run it on a new branch" in str(answer)
        expect((code, said), (3, True), f"the exit code of {' '.join(words)}, and whether {answer} says: {reason}")
    expect(production(cluster), before, "production after the refusals")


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
