"""Statements that 0.3.0 answered fail after the upgrade, and the changelog names none of them.

Promise: CHANGELOG, 0.4.0, "What breaks" lists each change that needs a step. Of this kind it has only a literal or parameter before `->`.
Trigger: an untyped literal or parameter as the first argument of to_char, or on both sides of @> or <@, under 0.3.0 and after the upgrade.
Right: the same answers, or a line in the changelog that names the function or operator. The control casts the value.

Status: fixed
"""


import psycopg2

from lib import CONTROL, HOME, Cluster, expect, released, run

TIME, JSON = ("::timestamptz", "::jsonb") if CONTROL else ("", "")
CASES = {
    "to_char": f"SELECT to_char('2020-01-31 10:00'{TIME}, 'YYYY-MM')",
    "@>": f"""SELECT '{{"a": 1, "b": 2}}'{JSON} @> '{{"a": 1}}'""",
    "<@": f"""SELECT '["read"]'{JSON} <@ '["read", "write"]'""",
}


def answers(cluster):
    found = {}
    for name, statement in CASES.items():
        try:
            found[name] = cluster.sql("production", statement)
        except psycopg2.Error as error:
            found[name] = error.pgcode
    return found


def main():
    cluster = Cluster(shards=1, memory="512MB", home=released("0.3.0"))
    before = answers(cluster)
    assert all(isinstance(rows, list) for rows in before.values()), before
    cluster.must("down")
    cluster.home = HOME
    cluster.must("up")
    with open(f"{HOME}/CHANGELOG.md") as file:
        notes = file.read().split("\n## 0.3.0")[0]
    changed = {name: got for name, got in answers(cluster).items() if got != before[name] and f"`{name}" not in notes}
    expect(changed, {}, "answers that changed unannounced")


run(main)
