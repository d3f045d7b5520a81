"""Judges how long production's lone writes took, as their clients saw it. None of them waits for a row lock."""
import collections

LIMITS = {"NO_WRITE_BLOCKED": 0.3, "LEADER_LOSS_IS_BRIEF": 1.0, "RESTART_IS_BRIEF": 0.1}


def rule_for(write, faults):
    """A fault outside production excuses nothing. A lost gateway and slow links have no limit."""
    under_way = [fault for fault in faults if fault["start"] < write["end"] and write["start"] < fault["end"]]
    if any("gateway" in fault["node"] or fault["how"] == "slow" for fault in under_way):
        return None
    if any(fault["how"] != "restart" for fault in under_way):
        return "LEADER_LOSS_IS_BRIEF"
    return "RESTART_IS_BRIEF" if under_way else "NO_WRITE_BLOCKED"


def judge(judge, timed):
    faults = [fault for fault in judge.of["fault"] if fault["node"].startswith("production") and not fault["db"]]
    took, warm = collections.defaultdict(list), judge.first("warm")
    for write in judge.of["write"]:
        lone = write["db"] == "production" and write["how"] in ("update", "upsert")
        # The backfill locks the rows of tallies.
        if lone and write["table"] != "tallies" and write["start"] > warm and (rule := rule_for(write, faults)):
            seconds = write["end"] - write["start"]
            took[rule].append(seconds)
            if timed:
                judge.require(rule, seconds <= LIMITS[rule], write, f"{seconds * 1000:.0f} ms")
    return {rule: sorted(seconds) for rule, seconds in took.items()}
