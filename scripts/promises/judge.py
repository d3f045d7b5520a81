"""Judges a record. It needs no cluster, and knows only what the documents promise."""
import bisect
import collections
import json

import times

IDLE_ROWS, OWN = 20_000, 100_100
UNKNOWN = "lost", "40003", "08006"
PATIENCE_SECONDS = 20
# What each column must hold, by its row's version.
DERIVED = {
    **dict.fromkeys(["n", "dollars", "fax"], lambda v: v),
    **dict.fromkeys(["note", "memo"], str),
    **dict.fromkeys(["email", "alias"], lambda v: f"real{v % 50}@secret.test"),
    "cents": lambda v: v * 100,
    "twice": lambda v: v * 2,
    "fifth": lambda v: v // 5,
    "level": lambda v: v + 3_000_000_000 * (v % 50 == 0 and v > 200_000),
    "surplus": lambda v: 0,
}
MASKED = "email", "alias"


class Register:
    """The writes of one key, which come one after another."""

    def __init__(self, first):
        self.writes, self.places = [], collections.defaultdict(list)
        self.acknowledged_at, self.acknowledged = [], []
        self.add({"start": -1, "end": -1, "outcome": "ok", "values": {}}, first)

    def add(self, write, value):
        place = len(self.writes)
        self.writes.append(write)
        self.places[json.dumps(value)].append(place)
        if write["outcome"] == "ok":
            self.acknowledged_at.append(write["end"])
            self.acknowledged.append(place)

    def explain(self, value, earliest, latest, seen):
        """The first write that can have given this value, or the rule that it breaks."""
        least = self.acknowledged[bisect.bisect_left(self.acknowledged_at, earliest) - 1]
        places = self.places.get(json.dumps(value), [])
        for rule, keeps in (
            ("ONLY_WRITTEN_VALUES", lambda place: True),
            ("NO_FAILED_WRITE_SHOWN", lambda place: self.writes[place]["outcome"] in ("ok", *UNKNOWN)),
            ("NO_LATER_WRITE_SHOWN", lambda place: self.writes[place]["start"] <= latest),
            ("NO_WRITE_LOST_OR_STALE", lambda place: place >= least),
            ("READS_NEVER_GO_BACK", lambda place: place >= seen),
        ):
            places = [place for place in places if keeps(place)]
            if not places:
                return rule
        return places[0]


class Judge:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.broken, self.checked = collections.defaultdict(list), collections.Counter()
        self.registers, self.seen, self.masks = {}, collections.defaultdict(list), collections.defaultdict(dict)
        self.masked, self.imported = self.first("masked"), self.first("imported")
        for write in self.of["write"]:
            for key, value in write["values"].items():
                self.register(write["table"], key).add(write, value)
        for read in sorted(self.of["read"], key=lambda read: read["end"]):
            if read["outcome"] == "ok":
                getattr(self, read["shape"])(read)
        for fact in self.of["fact"]:
            self.require(fact["rule"], fact["got"] == fact["right"], fact)
        for edit in self.of["edit"]:
            self.require("EDITS_GET_NO_ERROR", edit["outcome"] == "ok" or self.excused(edit, edit["outcome"], 0), edit)
        self.judge_errors()
        self.judge_commands()
        self.judge_narrowing()
        self.judge_secrets()

    def first(self, kind):
        return min((event["end"] for event in self.of[kind]), default=float("inf"))

    def require(self, rule, holds, event, detail=""):
        self.checked[rule] += 1
        if not holds:
            self.broken[rule].append(f"{detail} {json.dumps(event)}")

    def register(self, table, key):
        if (table, key) not in self.registers:
            self.registers[table, key] = Register(int(key) if key.isdigit() and table != "loads" else None)
        return self.registers[table, key]

    def shows(self, read, table, values, by_session=False):
        """Checks that the values are those of one instant within the read's window."""
        earliest, latest = read.get("window", (read["start"], None))
        if table == "imported" and (read["start"] < self.imported or latest):
            earliest = 0
        places = {}
        for key, value in values.items():
            # Earlier reads of the same database, as (end, highest place).
            seen = self.seen[read["session"] if by_session else read["db"], table, key]
            before = bisect.bisect_left(seen, (read["start"],))
            floor = seen[before - 1][1] if before and not latest else 0
            place = self.register(table, key).explain(value, earliest, latest or read["end"], floor)
            self.checked["values against their writes"] += 1
            if isinstance(place, str):
                self.require(place, False, read, f"{table} {key} = {value}")
            else:
                places[key] = place
                seen.append((read["end"], max(place, seen[-1][1] if seen else 0)))
        # A live branch may show part of a transaction that spans shards.
        if len(places) > 1 and (latest or "window" not in read):
            shown = {key: self.register(table, key).writes[place] for key, place in places.items()}
            torn = [
                other
                for write in shown.values()
                for other in write["values"]
                if other in shown and shown[other]["end"] < write["end"]
            ]
            self.require("TRANSACTIONS_WHOLE", not torn, read, torn)

    def accounts(self, read):
        rows = [dict(zip(read["columns"], row)) for row in read["rows"]]
        keys = sorted((row["acct"], row["k"]) for row in rows)
        right = sorted((account, k) for account in read["accounts"] for k in (0, 1))
        strays = [key for key in keys if key[0] >= OWN and key not in right]
        self.require("BRANCH_WRITES_STAY", not strays, read)
        self.require("NO_GAP_OR_DUPLICATE", keys == right, read)
        versions = {str(row["acct"]): row["v"] for row in rows}
        self.require("NO_TORN_READ", all(versions[str(row["acct"])] == row["v"] for row in rows), read)
        self.shows(read, read["table"], versions)
        if read.get("star") and not read.get("own_schema"):
            self.shows(read, "columns", {read["table"]: read["columns"]}, by_session=True)
        masked = not read["db"].endswith("production") and read["start"] > self.masked
        wrong = [
            (column, row)
            for row in rows
            for column in row.keys() & DERIVED.keys()
            if not (masked and column in MASKED) and str(row[column]) != str(DERIVED[column](row["v"]))
        ]
        self.require("COLUMNS_FOLLOW_THEIR_ROW", not wrong, read, wrong[:1])
        for row in rows if masked and "email" in read["columns"] else []:
            real, mask = row["v"] % 50, row["email"]
            pair = self.masks["real"].setdefault(mask, real), self.masks["mask"].setdefault(real, mask)
            self.require("MASKS_KEEP_EQUALITY", pair == (real, mask), read)

    def idle(self, read):
        self.require("IDLE_ROWS_KEPT", read["rows"] == [[IDLE_ROWS, IDLE_ROWS]], read)

    def none(self, read):
        self.require("NO_CONDITION_SEES_A_REAL_VALUE", read["rows"] == [], read)

    def history(self, read):
        state = [[read["columns"][3], row[-2] or [], row[-1] or []] for row in read["rows"]]
        self.shows(read, "history", {"": state[0] if len(state) == 1 else state}, by_session=True)

    def loads(self, read):
        batches = {key: None for table, key in self.registers if table == "loads"}
        self.shows(read, "loads", batches | {str(batch): sums for batch, *sums in read["rows"]})

    def judge_errors(self):
        last_call = {}
        for call in sorted(self.of["write"] + self.of["read"], key=lambda call: call["end"]):
            if "session" in call:
                code, since = call["outcome"], last_call.get(call["session"], call["start"] - 1)
                last_call[call["session"]] = call["end"]
                self.require("ONLY_ALLOWED_ERRORS", code == "ok" or self.excused(call, code, since), call)
                if call["table"] in call.get("missing", []):
                    self.require("MISSING_TABLE_IS_REFUSED", code != "ok", call)

    def excused(self, call, code, since):
        if code in ("lost", "57P01"):
            gateway = f"{'production' if call['db'] == 'production' else 'branch'}-gateway-{call['gateway']}"
            return any(f["node"] == gateway and f["start"] < call["end"] and since < f["end"] for f in self.of["fault"])
        if code in ("40003", "57P03"):
            return call["end"] - call["start"] > PATIENCE_SECONDS - 0.5
        if code == "40001":
            return call.get("how") == "transaction"
        if code == "22003":
            return self.misfit(call) and any(
                n["start"] < call["end"] and call["start"] < n["end"] for n in self.of["narrow"]
            )
        if code == "55000":
            return any(table in call.get("sql", "") for table in call.get("missing", []))
        return code in ("53000", call.get("may"))

    def misfit(self, write):
        return write["table"] == "gauges" and any(v % 50 == 0 for v in write.get("values", {}).values())

    def judge_narrowing(self):
        for write in filter(self.misfit, self.of["write"]):
            for narrow in self.of["narrow"]:
                if narrow["surely"][0] < write["start"] and write["end"] < narrow["surely"][1]:
                    self.require("NARROW_TYPE_REFUSES", write["outcome"] != "ok", write)

    def judge_commands(self):
        """A story notes what it makes of a refusal. No command may fail, or find a difference."""
        for command in self.of["command"]:
            self.require("COMMANDS_OUTLAST_FAULTS", command["code"] in (0, 3), command)

    def judge_secrets(self):
        for event in self.of["read"] + self.of["refusal"] + self.of["command"]:
            if event["user"] == "developer" and event["start"] > self.masked:
                shown = json.dumps([event.get(field) for field in ("rows", "error", "answer")])
                self.require("NO_REAL_VALUE_SHOWN", "secret.test" not in shown, event)


def report(events, timed):
    """Prints the counts and each broken rule. Gives their names."""
    judge = Judge(events)
    calls = [e for e in events if "session" in e]
    for title, counted in (
        ("calls", ((e["kind"], e["outcome"]) for e in calls)),
        ("faults", ((e["how"], e["node"].rsplit("-", 1)[0]) for e in judge.of["fault"])),
        ("stories", (e["name"] for e in judge.of["story"])),
        (
            "met",
            (
                (story["name"], e["kind"])
                for story in judge.of["story"]
                for e in judge.of["fault"] + judge.of["move"]
                if e["start"] < story["end"] and story["start"] < e["end"]
            ),
        ),
        (
            "commands",
            ((*e["words"][:2], e["code"]) for e in judge.of["command"] if e["words"][0] in ("merge", "config")),
        ),
    ):
        print(title, sorted(collections.Counter(counted).items()))
    for kind in "load", "follower reads", "lenders", "refused time":
        print(*judge.of[kind], sep="\n")
    for rule, took in times.judge(judge, timed).items():
        over, ms = sum(t > times.LIMITS[rule] for t in took), [
            round(took[len(took) * p // 100] * 1000) for p in (50, 99)
        ]
        print(f"{rule}: {len(took)} writes, {over} over; median and p99 {ms} ms, longest {took[-1] * 1000:.0f}")
    print("checks", sorted(judge.checked.items()))
    for rule, found in judge.broken.items():
        print(f"BROKEN {rule}, {len(found)} times", *(text[:600] for text in found[:6]), sep="\n    ")
    return sorted(judge.broken)
