"""Shows that the judge can fail: each error is put into a copy of a real record, and its rule must find it."""
import pickle

import times
from judge import DERIVED, Judge


def matching(events, kind="read", outcome="ok", db="production", **fields):
    wanted = {"kind": kind, "outcome": outcome, **fields}
    return [e for e in events if e.get("db", "").startswith(db) and wanted.items() <= e.items()]


def versions(events, table, db="production", **fields):
    """Reads of accounts, of which the first has been written."""
    reads = matching(events, db=db, table=table, shape="accounts", **fields)
    return [read for read in reads if read["rows"] and max(row[2] for row in read["rows"]) > 200_000]


def writes_of(events, read, account):
    mine = (e for e in events if e["kind"] == "write" and e["table"] == read["table"])
    return [write for write in mine if str(account) in write["values"]]


def show(read, account, v, ks=(0, 1)):
    for row in read["rows"]:
        if row[0] == account and row[1] in ks:
            row[2:] = [v] + [DERIVED[c](v) if c in DERIVED else was for c, was in zip(read["columns"][3:], row[3:])]


def shifted(table, db, by, ks=(0, 1), **fields):
    """A read shows a write some places before or after the one that it showed."""

    def plant(events):
        read = next(r for r in reversed(versions(events, table, db, **fields)) if by < 0 or r.get("window", [0, 0])[1])
        account, _, v, *_ = max(read["rows"], key=lambda row: row[2])
        written = [w["values"][str(account)] for w in writes_of(events, read, account) if w["outcome"] == "ok"]
        show(read, account, written[-1] if by > 0 else written[max(written.index(v) + by, 0)], ks)

    return plant


def half_a_transaction(events):
    """The write is under way, so either state of each account would be right by itself."""
    writes = matching(events, "write", table="pairs")
    for read in reversed(versions(events, "pairs")):
        shown = {str(row[0]): row[2] for row in read["rows"]}
        for write in writes if len(shown) > 1 else []:
            if write["end"] > read["start"] and len(write["values"]) > 1 and write["values"].items() <= shown.items():
                account = int(min(write["values"]))
                earlier = [w for w in writes_of(events, read, account) if w["end"] < write["start"]]
                return show(read, account, earlier[-1]["values"][str(account)])


def failed_write(events):
    read = versions(events, "pairs")[-1]
    account, _, v, *_ = max(read["rows"], key=lambda row: row[2])
    next(w for w in writes_of(events, read, account) if w["values"][str(account)] == v)["outcome"] = "53000"


def cell(table, db, column, value, **fields):
    def plant(events):
        read = next(r for r in matching(events, db=db, table=table, **fields) if column in r["columns"] and r["rows"])
        read["rows"][0][read["columns"].index(column)] = value

    return plant


def rows_of(change, **fields):
    return lambda events: change([read for read in matching(events, **fields) if read["rows"]][-1]["rows"])


def setting(changes, **fields):
    return lambda events: matching(events, **fields)[-1].update(changes)


def old_schema(events):
    """A migration is shown wholly undone, after it was applied."""
    read = matching(events, shape="history")[-1]
    read["columns"][3], read["rows"][0][-2:] = "m0", [None, None]


def missing_table_answers(events):
    read = matching(events, db="past", shape="idle")[-1]
    read["missing"].append(read["table"])


def misfit_accepted(events):
    write = next(w for w in matching(events, "write", table="gauges") if max(w["values"].values()) % 50 == 0)
    events.append({"kind": "narrow", "start": write["start"] - 2, "surely": [write["start"] - 1, write["end"] + 1]})
    events[-1]["end"] = write["end"] + 2


def slow(rule):
    def plant(events):
        faults = [e for e in events if e["kind"] == "fault" and e["node"].startswith("production") and not e["db"]]
        for write in reversed(matching(events, "write", table="pairs", how="update")):
            longer = {**write, "start": write["end"] - times.LIMITS[rule] - 0.01}
            if write["start"] > longer["start"] and times.rule_for(longer, faults) == rule:
                return write.update(longer)

    return plant


def wrong_fact(events):
    next(e for e in events if e.get("rule") == "BACKFILL_EXACTLY_ONCE")["got"].append([0, 1])


def failed_command(events):
    next(e for e in events if e["kind"] == "command" and e["words"][:2] == ["branch", "verify"])["code"] = 4


PLANTS = [
    ("a stale read on a follower", "NO_WRITE_LOST_OR_STALE", shifted("pairs", "production", -3, gateway=2)),
    ("a torn read on a follower", "NO_TORN_READ", shifted("pairs", "production", -1, ks=(0,), gateway=2)),
    ("a write of old code is lost", "NO_WRITE_LOST_OR_STALE", shifted("bills", "production", -1)),
    ("a branch loses an own write", "NO_WRITE_LOST_OR_STALE", shifted("pairs", "live", -5, gateway=1, star=True)),
    ("a live branch goes back", "READS_NEVER_GO_BACK", shifted("pairs", "live", -999, gateway=2)),
    ("a paused branch is ahead", "NO_LATER_WRITE_SHOWN", shifted("ballast", "live", 1)),
    ("the past lacks a write", "NO_WRITE_LOST_OR_STALE", shifted("currencies", "past", -20)),
    ("a restore has a later write", "NO_LATER_WRITE_SHOWN", shifted("pairs", "restored", 1)),
    ("the finished import lacks a write", "NO_WRITE_LOST_OR_STALE", shifted("imported", "production", -1)),
    ("half of a transaction", "TRANSACTIONS_WHOLE", half_a_transaction),
    ("a failed write is there", "NO_FAILED_WRITE_SHOWN", failed_write),
    ("the overlap fills nothing", "COLUMNS_FOLLOW_THEIR_ROW", cell("bills", "production", "cents", None)),
    ("a branch translates wrongly", "COLUMNS_FOLLOW_THEIR_ROW", cell("pairs", "live", "fifth", 1)),
    ("a mask reaches production", "COLUMNS_FOLLOW_THEIR_ROW", cell("people", "production", "alias", "a@example.com")),
    ("the import repeats a transaction", "COLUMNS_FOLLOW_THEIR_ROW", cell("imported", "production", "surplus", 2)),
    ("the past is not masked", "NO_REAL_VALUE_SHOWN", cell("people", "past", "email", "real1@secret.test")),
    ("a mask changes", "MASKS_KEEP_EQUALITY", cell("people", "past", "email", "other@example.com")),
    (
        "an error is not masked",
        "NO_REAL_VALUE_SHOWN",
        setting({"error": "real1@secret.test"}, kind="refusal", outcome="22P02", db=""),
    ),
    ("a condition is not masked", "NO_CONDITION_SEES_A_REAL_VALUE", setting({"rows": [[1]]}, shape="none", db="")),
    ("a swap without its history", "ONLY_WRITTEN_VALUES", rows_of(lambda rows: rows[0][-2].pop(), shape="history")),
    ("a swap without a seed row", "ONLY_WRITTEN_VALUES", rows_of(lambda rows: rows[0][-1].pop(), shape="history")),
    ("the old schema after the new", "NO_WRITE_LOST_OR_STALE", old_schema),
    ("part of a COPY", "ONLY_WRITTEN_VALUES", cell("loads", "production", "count", 29_999)),
    ("a row twice", "NO_GAP_OR_DUPLICATE", rows_of(lambda rows: rows.append(rows[0]), db="live", shape="accounts")),
    ("a branch's row in production", "BRANCH_WRITES_STAY", cell("pairs", "production", "acct", 100_100)),
    ("the first copy lacks a row", "IDLE_ROWS_KEPT", cell("ballast", "live", "count", 19_999)),
    ("a missing table answers", "MISSING_TABLE_IS_REFUSED", missing_table_answers),
    ("a narrowed column takes a wide value", "NARROW_TYPE_REFUSES", misfit_accepted),
    ("old code breaks", "ONLY_ALLOWED_ERRORS", setting({"outcome": "42703"}, kind="write", table="faxes")),
    ("a backfill misses a row", "BACKFILL_EXACTLY_ONCE", wrong_fact),
    ("a verification differs", "COMMANDS_OUTLAST_FAULTS", failed_command),
    *((f"a slow write, against {limit} s", rule, slow(rule)) for rule, limit in times.LIMITS.items()),
]


def broken(events):
    judge = Judge(events)
    times.judge(judge, True)
    return judge.broken


def missed(events):
    """The errors after which their rule was broken no more often than before."""
    before, names, pickled = broken(events), [], pickle.dumps(events)
    for name, rule, plant in PLANTS:
        spoilt = pickle.loads(pickled)
        plant(spoilt)
        found = len(broken(spoilt)[rule]) > len(before[rule])
        print("found " if found else "MISSED", name, rule, flush=True)
        names += [] if found else [name]
    return names
