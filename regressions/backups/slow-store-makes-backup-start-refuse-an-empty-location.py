"""`backup start` takes an empty location, and returns once a restore is possible.

Status: fixed
"""
import time

from lib import CONTROL, Bug, Cluster, run
from s3 import Store

DELAYS = [] if CONTROL else [4, 4]


class SlowAtFirst(Store):
    def listing(self, prefix):
        time.sleep(DELAYS.pop() if DELAYS else 0)
        return super().listing(prefix)


def main():
    store = SlowAtFirst()
    code, answer = Cluster().cli("backup", "start", "--to", store.location)
    if "is not empty" in str(answer):
        raise Bug(f"{answer['message']}; it holds only the command's own label: {list(store.objects)[:3]}")
    assert code == 0, answer


run(main)
