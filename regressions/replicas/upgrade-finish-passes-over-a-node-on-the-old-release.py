"""`upgrade finish` succeeds, and says `finished`, while a node still runs 0.3.0.

Promise: operating.md, Restart or upgrade: "The command is refused unless every node answers and runs the new release."
Trigger: a cluster of 0.3.0 is upgraded, but one machine was forgotten, and starts 0.3.0 again.
Right: `upgrade finish` is refused. The control upgrades that node too, and the command must then succeed.

Status: fixed
"""

from lib import CONTROL, HOME, Cluster, expect, released, run, until


def main():
    old = released("0.3.0")
    cluster = Cluster(shards=1, memory="512MB", home=old)
    cluster.must("down")
    cluster.home = HOME if CONTROL else old
    cluster.start("branch-gateway-1")
    cluster.home = HOME
    for node in ("catalog-1", "production-1", "branch-1", "production-gateway-1"):
        cluster.start(node)

    def upgraded():
        code, status = cluster.cli("upgrade", "status")
        return code == 0 and sum("release" in node for node in status["nodes"]) >= (5 if CONTROL else 4)

    until(upgraded, 90, "the upgraded nodes do not answer")
    code, answer = cluster.cli("upgrade", "finish")
    print(code, answer)
    expect(code == 0, CONTROL, "whether upgrade finish succeeded")


run(main)
