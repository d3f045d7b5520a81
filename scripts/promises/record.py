"""The record of a run: one line of JSON for each thing that a client sent or saw."""
import contextlib
import json
import threading
import time
import traceback

_file, _lock = None, threading.Lock()


def begin(path):
    global _file
    _file = open(path, "w", buffering=1)


def say(*words):
    print(" ".join(map(str, [time.strftime("%T"), *words])) + "\n", end="", flush=True)


def note(kind, **fields):
    line = json.dumps({"kind": kind, "end": time.time(), **fields}, default=str)
    with _lock:
        _file.write(line + "\n")


def fact(rule, got, right):
    """Notes an answer that has only one right value."""
    note("fact", rule=rule, got=got, right=right)
    if got != right:
        say("WRONG", rule, str(got)[:600], "right is", right)


@contextlib.contextmanager
def step(name):
    """Notes whether a part of the script came to its end."""
    failure = None
    try:
        yield
    except Exception as error:
        traceback.print_exc()
        failure = f"{name}: {error!r}"
    fact("STEP_ENDS", failure, None)


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
