"""A private network, in which a port can be cut off or slowed."""
import contextlib
import ctypes
import subprocess
import time

NEW_NETWORK, NEW_MOUNTS = 0x40000000, 0x20000


def enter_namespaces():
    """Mounts, and the rules that cut nodes off, must stay in namespaces of this process's own."""
    if ctypes.CDLL(None).unshare(NEW_NETWORK | NEW_MOUNTS):
        raise PermissionError("this needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for command in "link set lo up", "rule add pref 100 lookup local", "rule del pref 0":
        subprocess.run(["ip", *command.split()], check=True)


def cut_off(port, seconds):
    for verb, wait in ("add", seconds), ("del", 0):
        for end in "sport", "dport":
            subprocess.run(["ip", "rule", verb, "pref", "10", end, str(port), "blackhole"], check=True)
        time.sleep(wait)


@contextlib.contextmanager
def slow_downloads(ports, rate):
    """Limits the packets of over 32 KB that come from these ports, all together."""

    def tc(command):
        subprocess.run(["tc", *command.split()], check=True)

    tc("qdisc add dev lo root handle 1: htb")
    tc(f"class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 65536")
    for port in ports:
        tc(f"filter add dev lo parent 1: u32 match ip sport {port} 0xffff match u16 0x8000 0x8000 at 2 flowid 1:1")
    try:
        yield
    finally:
        tc("qdisc del dev lo root")
