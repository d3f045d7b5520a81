"""A branch node that a check ended under 0.4.0 ends again, if the check repeats less than half of its heap.

It runs its neighbour's steps on a branch.

Status: open, unchecked
"""
import os
import runpy
import sys

sys.argv += ["branch", "fewer"]
runpy.run_path(os.path.join(os.path.dirname(__file__), "upgrade-frees-a-shard-that-a-long-default-had-stopped.py"))
