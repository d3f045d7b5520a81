"""A branch node that a check on a long default ended under 0.4.0 must not end again at each start of this build.

It runs its neighbour's steps on a branch.

Status: fixed
"""
import os
import runpy
import sys

sys.argv.append("branch")
runpy.run_path(os.path.join(os.path.dirname(__file__), "upgrade-frees-a-shard-that-a-long-default-had-stopped.py"))
