"""Relays on loopback that cut processes off, lose replies and deliver requests late."""

import contextlib
import itertools
import math
import os
import random
import select
import socket
import struct
import threading
import time
from collections.abc import Iterable
from typing import Any

import psutil

now = time.monotonic
FRONT, BACK = (
    "127.0.0.1",
    "127.0.0.2",
)  # Relays listen on FRONT, and the roles on the same port of BACK.
SPARED = 5  # Seconds for which a rewritten mark is read from the right disk.
SLOT = 7  # One cut is [how, pid, with children, port, port, port, port]. How 1 holds bytes and delivers them late, and 2 resets.


def reset(*sockets: socket.socket) -> None:
    for each in sockets:
        try:
            each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            each.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def relays(
    ports: Iterable[int], http_ports: set[int], cuts: Any, lossy: Any, ready: Any, parent: int
) -> None:
    """lossy = [requests in 1,000 that go wrong, replies lost, requests late, requests doubled, the port of an old store, its answers]."""
    seen, lock, looks = {}, threading.Lock(), itertools.count()
    rewritten: dict[bytes, float] = {}

    def goes_to_old_disk(request: bytes) -> bool:
        """The leader writes a round's marks again until it finds them all at once, so a mark that it has just written again is spared."""
        if b"keys/tables/" not in request[:400].replace(b"%2F", b"/"):
            return False
        method, _, rest = request.partition(b" /")
        mark = rest.partition(b" ")[0].partition(b"?")[0]
        if method == b"PUT":
            rewritten[mark] = now() if mark in rewritten else -math.inf
        return (
            method in (b"GET", b"HEAD")
            and now() - rewritten.get(mark, -math.inf) > SPARED
            and next(looks) % 7 < 4
        )

    def sources(pid: int, children: bool, since: float) -> set[int]:
        with lock:
            at, found = seen.get(pid, (0, None))
            if at < since or now() - at > 1:
                at, found = now(), set()
                try:
                    victim = psutil.Process(pid)
                    for each in [victim] + (victim.children(recursive=True) if children else []):
                        with contextlib.suppress(psutil.Error):
                            found |= {c.laddr.port for c in each.net_connections("tcp") if c.raddr}
                except psutil.Error:
                    pass
                seen[pid] = at, found
            return found

    def deliver_late(port: int, data: bytes) -> None:
        time.sleep(random.choice([0.2, 1, 3, 8, 20]) * (0.5 + random.random()))
        try:
            with socket.create_connection((BACK, port), 3) as far:
                far.sendall(data)
                far.recv(1)
        except OSError:
            pass

    def whole(near: socket.socket, data: bytes) -> bytes:
        while b"\r\n\r\n" not in data:
            data += near.recv(1 << 18) or b"\r\n\r\n"
        head = data[: data.index(b"\r\n\r\n") + 4]
        length = sum(
            int(line[15:])
            for line in head.lower().split(b"\r\n")
            if line.startswith(b"content-length:")
        )
        while len(data) < len(head) + length:
            more = near.recv(1 << 18)
            if not more:
                raise OSError
            data += more
        return data

    def serve(near: socket.socket, peer: int, port: int) -> None:
        began, verdicts, lose = now(), {}, []

        def cut() -> int | None:
            for at in range(0, len(cuts), SLOT):
                if cuts[at]:
                    how, pid, children, *closed = cuts[at : at + SLOT]
                    if port not in closed and pid and pid not in verdicts:
                        verdicts[pid] = peer in sources(pid, children, began)
                    if port in closed or verdicts.get(pid):
                        return how

        def pump(source: socket.socket, target: socket.socket) -> None:
            try:
                while True:
                    data = source.recv(1 << 18)
                    while how := cut():
                        if how == 2:
                            raise OSError
                        time.sleep(0.05)
                    if not data:
                        return target.shutdown(socket.SHUT_WR)
                    if source is not near and lose:
                        raise OSError
                    if source is near and lossy[4] and goes_to_old_disk(data):
                        with socket.create_connection((BACK, lossy[4]), 10) as old:
                            old.sendall(whole(near, data))
                            answer = old.recv(1 << 18)
                            near.sendall(whole(old, answer) if data.startswith(b"GET") else answer)
                        lossy[5] += 1
                        continue
                    if (
                        source is near
                        and port in http_ports
                        and data.startswith((b"POST /", b"PUT /"))
                        and random.randrange(1000) < lossy[0]
                    ):
                        data, fate = whole(near, data), random.choice([1, 2, 3])
                        lossy[fate] += 1
                        if fate == 1:
                            lose.append(1)
                        else:
                            threading.Thread(
                                target=deliver_late, args=(port, data), daemon=True
                            ).start()
                        if fate == 2:
                            raise OSError
                    target.sendall(data)
            except OSError:
                reset(source, target)

        with near:
            try:
                far = socket.create_connection((BACK, port), 3)
            except OSError:
                return reset(near)
            with far:
                far.settimeout(None)
                for each in (near, far):
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                back = threading.Thread(target=pump, args=(far, near), daemon=True)
                back.start()
                pump(near, far)
                back.join()

    listeners = {socket.create_server((FRONT, port), backlog=512): port for port in ports}
    ready.set()
    while os.getppid() == parent:
        for listener in select.select(list(listeners), [], [], 1)[0]:
            near, peer = listener.accept()
            threading.Thread(
                target=serve, args=(near, peer[1], listeners[listener]), daemon=True
            ).start()
