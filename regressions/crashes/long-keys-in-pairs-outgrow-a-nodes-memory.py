"""Promise: `memory` is the most that a node keeps resident (docs/operating.md).

It runs its neighbour's steps with 6,000 keys of 120 KB, of which each two differ only at their ends.

Status: open, unchecked
"""
import os
import runpy
import sys

sys.argv.append("pairs")
runpy.run_path(os.path.join(os.path.dirname(__file__), "long-keys-outgrow-a-nodes-memory.py"))
