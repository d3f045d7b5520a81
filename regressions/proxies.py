"""Slows what production's shard nodes send, as tables of many gigabytes would."""
import re
import socket
import threading
import time

from lib import PORT, Cluster


class Proxied(Cluster):
    """Production's shard nodes listen on 127.0.0.2, and are reached through 127.0.0.1.

    `pace` is called with each piece that they send, and may sleep. It may be a list, with one for each node.
    So may `hold`, before each piece that they receive. It gets their port and the sender's.
    """

    def __init__(self, pace, replicas=1, hold=None, **options):
        for port in range(PORT + 20, PORT + 20 + 2 * replicas):
            own = pace[(port - PORT - 20) // 2] if isinstance(pace, list) else pace
            threading.Thread(target=_forward, args=(_listen(port), port, own, hold), daemon=True).start()
        super().__init__(replicas=replicas, **options)

    def must(self, *words, **options):
        if words == ("up",):
            with open(f"{self.dir}/cluster.toml", "r+") as file:
                text = re.sub(r"(id = 'production-\d'\n)", r"\1bind = '127.0.0.2'\n", file.read())
                file.seek(0)
                file.write(text)
        return super().must(*words, **options)


def _listen(port):
    """An earlier run's closed connections may hold the port for a minute."""
    for _ in range(70):
        try:
            return socket.create_server(("127.0.0.1", port))
        except OSError:
            time.sleep(1)
    raise TimeoutError(f"port {port} is in use")


def _forward(listener, port, pace, hold):
    while True:
        near, (_, sender) = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.2", port))
        except OSError:
            near.close()
            continue
        inward = hold and (lambda _, sender=sender: hold(port, sender))
        for source, sink, wait in ((near, far, inward), (far, near, pace)):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=_pump, args=(source, sink, wait), daemon=True).start()


def _pump(source, sink, pace):
    try:
        while data := source.recv(1 << 16):
            if pace:
                pace(data)
            sink.sendall(data)
    except OSError:
        pass
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
