"""A front for the bundled store that makes up the bucket `virt`, and passes on all else.

`s3://virt/STYLE-COUNT/` holds COUNT files, of which number i has the one row i. The style `hours`
has Firehose's names, `flat` has random names in one folder, and `days` has 1,000 `day=N` folders.
"""

import asyncio
import bisect
import functools
import multiprocessing
import socket
import time
import urllib.parse
from dataclasses import dataclass, field
from typing import Any

FRONTS = 4
FILE_BYTES = 14


@dataclass
class Store:
    """What the fronts share. Each counts in its own place."""

    port: int
    latency: float
    reads_per_second: float
    lists: Any = field(default_factory=lambda: multiprocessing.RawArray("q", FRONTS))
    reads: Any = field(default_factory=lambda: multiprocessing.RawArray("q", FRONTS))
    throttled: Any = field(default_factory=lambda: multiprocessing.RawArray("q", FRONTS))
    free_at: Any = field(default_factory=lambda: multiprocessing.Value("d", 0))

    # So many files of a table have yet to arrive. They are its last, or one in each `late_step`.
    late: Any = field(default_factory=lambda: multiprocessing.RawValue("q", 0))
    late_step: Any = field(default_factory=lambda: multiprocessing.RawValue("q", 1))

    def lacks(self, number: int, count: int) -> bool:
        steps, rest = divmod(count - 1 - number, self.late_step.value)
        return rest == 0 and steps < self.late.value

    def admits_a_read(self) -> bool:
        """Allows a burst of a tenth of a second."""
        with self.free_at.get_lock():
            now = time.monotonic()
            if self.free_at.value > now:
                return False
            self.free_at.value = max(self.free_at.value, now - 0.1) + 1 / self.reads_per_second
            return True


def tag(number: int) -> str:
    return f"{(number + 1) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % (1 << 128):032x}"


def key_of(style: str, count: int, number: int) -> str:
    if style == "hours":
        hour, second = divmod(number * 86400 // count, 3600)
        start = f"2027/01/04/{hour:02}/clicks-1-2027-01-04-{hour:02}-{second // 60:02}"
    elif style == "days":
        start = f"day={1000 + number * 1000 // count}/part"
    else:
        start = f"{(number << 48) // count:012x}"
    return f"{style}-{count}/{start}-{number:08x}-{tag(number)[:27]}.csv"


@functools.cache
def frame_of(byte: int) -> bytes:
    """Adds a CRC-32C as the bundled store does. Without that or TLS, each file is read twice."""
    crc = 0xFFFFFFFF ^ byte
    for _ in range(8):
        crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return bytes([byte]) + (crc ^ 0xFFFFFFFF).to_bytes(4, "big")


def reply(status: int, body: bytes, headers: str = "") -> bytes:
    return f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n{headers}\r\n".encode() + body


def listing(store: Store, query: dict[str, str]) -> str:
    prefix = query.get("prefix", "")
    style, _, size = prefix.split("/")[0].partition("-")
    count = int(size) if size.isdigit() else 0

    def above(text: str) -> int:
        return bisect.bisect(range(count), text, key=lambda i: key_of(style, count, i))

    after = query.get("continuation-token", query.get("start-after", ""))
    number, wanted = above(max(after, prefix)), min(1000, int(query.get("max-keys", "1000")))
    entries: list[str] = []
    end = "<IsTruncated>false</IsTruncated>"
    while number < count and (key := key_of(style, count, number)).startswith(prefix):
        if len(entries) == wanted:
            end = "<IsTruncated>true</IsTruncated>"
            end += f"<NextContinuationToken>{after}</NextContinuationToken>"
            break
        if "delimiter" in query and "/" in key[len(prefix) :]:
            folder = key[: key.index("/", len(prefix)) + 1]
            entries.append(f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>")
            after = folder + "~"
            number = above(after)
        elif store.late.value and store.lacks(number, count):
            number += 1
        else:
            entries.append(
                f"<Contents><Key>{key}</Key><LastModified>2027-01-04T00:00:00.000Z</LastModified>"
                f'<Size>{FILE_BYTES}</Size><ETag>"{tag(number)}"</ETag></Contents>'
            )
            after = key
            number += 1
    return f"<ListBucketResult>{end}{''.join(entries)}</ListBucketResult>"


def answer(store: Store, front: int, target: str, headers: dict[str, str]) -> bytes:
    path, _, query = target.partition("?")
    if path.strip("/") == "virt":
        store.lists[front] += 1
        return reply(200, listing(store, dict(urllib.parse.parse_qsl(query))).encode())
    if not store.admits_a_read():
        store.throttled[front] += 1
        return reply(503, b"<Error><Code>SlowDown</Code></Error>")
    store.reads[front] += 1
    number = int(path[-40:-32], 16)
    first, last = map(int, headers["range"].removeprefix("bytes=").split("-"))
    last = min(last, FILE_BYTES - 1)
    described = f'ETag: "{tag(number)}"\r\nContent-Range: bytes {first}-{last}/{FILE_BYTES}\r\n'
    data = (b"n\n%011d\n" % number)[first : last + 1]
    if "x-mayfly-framed" in headers:
        described += f"x-mayfly-framed: {len(data)}\r\n"
        data = b"".join(map(frame_of, data))
    return reply(206, data, described)


async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    try:
        while data := await source.read(1 << 18):
            sink.write(data)
            await sink.drain()
    except OSError:
        pass
    sink.close()


def serve(store: Store, front: int, listener: socket.socket) -> None:
    """Runs one front, which needs a process of its own."""

    async def talk(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        behind, copies = None, []
        try:
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                first, *lines = head.decode().split("\r\n")
                pairs = (line.partition(":") for line in lines)
                headers = {name.lower(): value.strip() for name, _, value in pairs}
                await asyncio.sleep(store.latency)
                if (target := first.split(" ")[1]).startswith("/virt"):
                    writer.write(answer(store, front, target, headers))
                    continue
                if behind is None:
                    replies, behind = await asyncio.open_connection("127.0.0.1", store.port)
                    copies.append(asyncio.create_task(copy(replies, writer)))
                body = await reader.readexactly(int(headers.get("content-length", "0")))
                behind.write(head + body)
        except (OSError, EOFError):
            writer.close()
            if behind is not None:
                behind.close()

    async def listen() -> None:
        await (await asyncio.start_server(talk, sock=listener, backlog=1024)).serve_forever()

    asyncio.run(listen())
