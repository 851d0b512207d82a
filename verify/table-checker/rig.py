"""A cluster of separate, unchanged roles behind the relays."""

import contextlib
import glob
import json
import multiprocessing
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import boto3
import botocore.config
import psutil
import requests
from model import Fields
from relays import BACK, FRONT, SLOT, now, relays

CLAIMS = []


def free_ports(count: int) -> list[int]:
    low, high = map(int, os.environ.get("CHECK_PORTS", "16000-16999").split("-"))
    held = []
    for port in random.SystemRandom().sample(range(low, high + 1), high + 1 - low):
        try:
            claim = socket.socket(
                type=socket.SOCK_DGRAM
            )  # It keeps other runs off this port while its node is down.
            claim.bind((FRONT, port))
            CLAIMS.append(claim)
            for address in (FRONT, BACK):
                with socket.socket() as probe:
                    probe.bind((address, port))
            held.append(port)
        except OSError:
            continue
        if len(held) == count:
            return held
    raise RuntimeError("too few free ports")


def send(processes: Iterable[Any], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.Error, OSError):
            process.send_signal(number)


class Cluster:
    def __init__(
        self,
        mayfly: str,
        folder: str,
        members: int = 3,
        hosts: int = 2,
        gateways: int = 2,
        scheduler: Sequence[Any] = (),
        platform: Sequence[Any] = (),
        storage: Sequence[Any] = (),
        gateway: Sequence[Any] = (),
    ) -> None:
        self.mayfly, self.dir, self.home = (
            os.path.abspath(shutil.which(mayfly) or mayfly),
            folder,
            f"{folder}/admin",
        )
        self.members, self.hosts, self.gateways = (
            list("abcde"[:members]),
            ["h1", "h2"][:hosts],
            ["g1", "g2"][:gateways],
        )
        self.local, self.running, self.nodes, self.closed, self.orphans = (
            threading.local(),
            set(),
            {},
            False,
            [],
        )
        ports, self.last, self.access = free_ports(3 * members + 5), "a", set()
        self.ports = {m: ports[5 + 3 * i : 8 + 3 * i] for i, m in enumerate(self.members)}
        self.ports.update(
            platform=[ports[1]], store=[ports[2]], g1=[ports[3]], g2=[ports[4]], h1=[], h2=[]
        )
        self.cuts, self.lossy = (
            multiprocessing.Array("i", 3 * SLOT, lock=False),
            multiprocessing.Array("i", 6, lock=False),
        )
        fork = multiprocessing.get_context("fork")
        ready = fork.Event()
        self.relay = fork.Process(
            target=relays,
            daemon=True,
            args=(
                ports[1:],
                {self.ports[m][2] for m in self.members},
                self.cuts,
                self.lossy,
                ready,
                os.getpid(),
            ),
        )
        self.relay.start()
        if not ready.wait(20):
            raise RuntimeError("the relays did not start")
        self.urls = {name: f"http://{FRONT}:{own[-1]}" for name, own in self.ports.items() if own}
        self.all = ",".join(self.urls[m] for m in self.members)
        listed = [
            f"--member={m}={FRONT}:" + ":".join(map(str, self.ports[m])) for m in self.members
        ]
        self.commands = {
            "store": ["storage", "--bind", BACK, "--port", ports[2], *storage],
            "platform": [
                "platform",
                "--bind",
                BACK,
                "--port",
                ports[1],
                "--link-port",
                ports[0],
                *platform,
            ],
            **{
                h: [
                    "host",
                    "--name",
                    h,
                    "--platform",
                    f"http://{BACK}:{ports[1]}",
                    "--starts-at-once",
                    3,
                ]
                for h in self.hosts
            },
            **{
                g: ["gateway", "--bind", BACK, "--port", self.ports[g][0], *gateway]
                for g in self.gateways
            },
            **{
                m: [
                    "scheduler",
                    "--id",
                    m,
                    "--bind",
                    BACK,
                    "--platform",
                    self.urls["platform"],
                    *listed,
                    *scheduler,
                ]
                for m in self.members
            },
        }

    def up(
        self, trusted: Sequence[str] = ("ana", "bo"), untrusted: Sequence[str] = ("cy", "eve")
    ) -> None:
        self.must("admin", "init", "--scheduler", self.all, "--storage", self.urls["store"])
        self.start("store", "platform")
        for user in (*trusted, *untrusted):
            self.must(
                "admin",
                "user",
                "add",
                user,
                "--profile-dir",
                f"{self.dir}/{user}",
                *(
                    ["--trusted"]
                    if user in trusted
                    else ["--gateway", ",".join(self.urls[g] for g in self.gateways)]
                ),
            )

        def read(user: str) -> Fields:
            return dict(
                line.strip().replace("\\", "").split("=", 1)
                for line in open(f"{self.dir}/{user}/client.properties")
                if "=" in line
            )

        self.settings, self.tokens = (
            read("admin"),
            {user: read(user)["token"] for user in ("admin", *trusted, *untrusted)},
        )
        self.start(*self.hosts, *self.members, *self.gateways)
        self.leader()

    def start(self, *names: str) -> None:
        marks = {}
        for name in names:
            if self.closed:
                raise SystemExit
            role, *options = self.commands[name]
            with open(f"{self.dir}/{name}.log", "ab") as log:
                marks[name] = log.tell()
                self.nodes[name] = psutil.Popen(
                    [
                        self.mayfly,
                        role,
                        "--cluster",
                        self.home,
                        *["--dir", f"{self.dir}/{name}"] * (role != "gateway"),
                        *map(str, options),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env={
                        **os.environ,
                        "MAYFLY_JAVA_OPTS": "-Xmx600m",
                        "JAVA_TOOL_OPTIONS": "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
                    },
                )
        end = now() + 90
        for name, mark in marks.items():
            while True:
                with open(f"{self.dir}/{name}.log", "rb") as log:
                    log.seek(mark)
                    text = log.read()
                if b"\nready" in b"\n" + text or (name in self.hosts and now() > end - 87):
                    break
                if (
                    self.nodes[name].poll() is not None
                    and b"Address already in use" in text
                    and now() < end
                ):
                    time.sleep(1)
                    self.start(name)
                    break
                if self.nodes[name].poll() is not None or now() > end:
                    raise RuntimeError(f"{name} did not start: {text[-600:]}")
                time.sleep(0.1)

    def children(self, *names: str) -> list[psutil.Process]:
        """The workers of hosts, or the planners of gateways."""
        found = []
        for name in names:
            with contextlib.suppress(psutil.Error, KeyError):
                found += self.nodes[name].children(recursive=True)
        return found

    def kill(self, *names: str) -> None:
        self.orphans += self.children(
            *[name for name in names if name in self.hosts + self.gateways]
        )
        send([self.nodes[name] for name in names], signal.SIGKILL)
        for name in names:
            self.nodes[name].wait()

    def cut(
        self,
        slot: int,
        name: str | None = None,
        how: int = 0,
        outgoing: bool = True,
        incoming: bool = True,
    ) -> None:
        at = slot * SLOT
        self.cuts[at] = 0
        if name:
            self.cuts[at + 1 : at + SLOT] = [
                self.nodes[name].pid * outgoing,
                name not in self.members,
                *(self.ports[name] * incoming + [0] * 4)[:4],
            ]
            self.cuts[at] = how

    def close(self) -> None:
        self.closed = True
        send(
            list(self.running)
            + self.children(*self.hosts, *self.gateways)
            + self.orphans
            + list(self.nodes.values()),
            signal.SIGKILL,
        )
        self.relay.kill()
        psutil.wait_procs(list(self.nodes.values()), 5)

    def spawn(self, user: str, *words: object) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            [self.mayfly, *map(str, words), "--cluster", f"{self.dir}/{user}"],
            text=True,
            errors="replace",
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.running.add(process)
        return process

    def cli(
        self,
        user: str,
        *words: object,
        limit: float = 150,
        interrupt: tuple[float, int] | None = None,
    ) -> tuple[int | None, str, str]:
        """interrupt = (seconds, signal); SIGSTOP lasts a few seconds. The status is None if the command was still running at the limit."""
        if self.closed:
            raise SystemExit
        process = self.spawn(user, *words)
        try:
            if interrupt:
                try:
                    process.communicate(timeout=interrupt[0])
                except subprocess.TimeoutExpired:
                    process.send_signal(interrupt[1])
                    if interrupt[1] == signal.SIGSTOP:
                        time.sleep(random.uniform(2, 12))
                        process.send_signal(signal.SIGCONT)
            out, err = process.communicate(timeout=limit)
            return process.returncode, out, err[-900:]
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = process.communicate()
            return None, out, err[-900:]
        finally:
            self.running.discard(process)

    def must(self, user: str, *words: object) -> str:
        code, out, err = self.cli(user, *words)
        if code != 0:
            raise RuntimeError(f"mayfly {words} -> {code}: {out[-300:]} {err}")
        return out

    def http(
        self,
        node: str,
        method: str,
        route: str,
        user: str = "admin",
        headers: Fields | None = None,
        timeout: float = 5,
        **more: Any,
    ) -> tuple[int, Any, Any]:
        if not hasattr(self.local, "session"):
            self.local.session = requests.Session()
            self.local.session.trust_env = False
        try:
            reply = self.local.session.request(
                method,
                self.urls[node] + route,
                timeout=timeout,
                allow_redirects=False,
                headers={"Authorization": "Bearer " + self.tokens[user], **(headers or {})},
                **more,
            )
            return (
                reply.status_code,
                reply.json()
                if "json" in reply.headers.get("Content-Type", "")
                else {"text": reply.text[:300]},
                reply.headers,
            )
        except (requests.RequestException, ValueError):
            return 0, {}, {}

    def ask(
        self,
        method: str,
        route: str,
        body: Fields | None = None,
        limit: float = 100,
        user: str = "admin",
    ) -> tuple[int, Any]:
        """Repeats a request, to each member in turn, until it has a final answer."""
        end = now() + limit
        while now() < end and not self.closed:
            for member in sorted(self.members, key=lambda m: m != self.last):
                code, reply, _ = self.http(member, method, route, user, json=body, timeout=4)
                if code not in (0, 307, 429, 503) and (
                    code != 409 or reply.get("reason") != "STALE"
                ):
                    self.last = member
                    return code, reply
            time.sleep(0.2)
        return 0, {}

    def post(
        self, gateway: str, user: str, sql: str, timeout: float = 5, **session: str | None
    ) -> tuple[int, Any, Any]:
        headers = {
            "X-Trino-Schema": "s",
            "X-Trino-Time-Zone": "UTC",
            "X-Trino-Session": ",".join(
                f"mayfly.{name}={urllib.parse.quote(value, safe='')}"
                for name, value in session.items()
                if value
            ),
        }
        return self.http(
            gateway, "POST", "/v1/statement", user, headers, timeout, data=sql.encode()
        )

    def leader(self, limit: float = 120) -> str:
        """Waits until all members have caught up, since only so many disks may be bad at a time."""
        end, target = now() + limit, None
        while now() < end and not self.closed:
            seen = {m: self.http(m, "GET", "/v1/member", timeout=2)[1] for m in self.members}
            leaders = [m for m in seen if seen[m].get("leader")]
            if len(leaders) == 1 and all(
                "appliedIndex" in s and not s.get("waitingFor") for s in seen.values()
            ):
                target = target or seen[leaders[0]]["appliedIndex"]
                if all(s["appliedIndex"] >= target for s in seen.values()):
                    return leaders[0]
            time.sleep(0.2)
        raise TimeoutError(f"the schedulers did not recover in {limit} s: {seen}")

    def harvest(self) -> list[Fields]:
        """Every line that any member's access.jsonl has had. Call it before a disk is taken away."""
        for file in glob.glob(f"{self.dir}/[a-e]/access.jsonl*"):
            with contextlib.suppress(OSError):
                self.access |= {
                    line
                    for line in Path(file).read_text(errors="replace").splitlines(True)
                    if line.endswith("}\n")
                }
        return [json.loads(line) for line in list(self.access)]

    def sequences(self) -> dict[str, int]:
        """The number of each job's commit, from the copies in the bucket. An insert that shared a commit is named inside that copy."""
        s3 = boto3.session.Session().client(
            "s3",
            endpoint_url=f"http://{BACK}:{self.ports['store'][0]}",
            region_name="us-east-1",
            aws_access_key_id=self.settings["MAYFLY_STORAGE_ACCESS_KEY"],
            aws_secret_access_key=self.settings["MAYFLY_STORAGE_SECRET_KEY"],
            config=botocore.config.Config(
                s3={"addressing_style": "path"}, read_timeout=20, connect_timeout=5, proxies={}
            ),
        )
        bucket, found = self.settings["MAYFLY_STORAGE_BUCKET"], {}
        waiting = {line["job"] for line in self.harvest() if line.get("outcome") == "COMMITTED"}
        keys = [
            item["Key"]
            for page in s3.get_paginator("list_objects_v2").paginate(
                Bucket=bucket, Prefix="_mayfly/catalog/"
            )
            for item in page.get("Contents", [])
        ]
        copies = sorted(
            (int(key.split("/")[-1].split("-")[0]), key.split("-", 1)[1], key) for key in keys
        )
        waiting -= {job for _, job, _ in copies}
        for number, job, key in copies:
            for _ in range(5):
                try:
                    content = (
                        s3.get_object(Bucket=bucket, Key=key)["Body"].read() if waiting else b""
                    )
                    break
                except Exception:
                    content = b""
            riders = {each for each in waiting if each.encode() in content}
            waiting -= riders
            found.update(dict.fromkeys({job} | riders, number))
        return found

    def copy_disk(self, name: str, to: str, link: bool = False) -> None:
        """A copy of a node's folder as a power cut would leave it."""
        send([self.nodes[name]], signal.SIGSTOP)
        try:
            time.sleep(0.3)
            shutil.rmtree(to, ignore_errors=True)
            shutil.copytree(
                f"{self.dir}/{name}",
                to,
                copy_function=lambda a, b: (os.link if link and "/objects/" in a else shutil.copy2)(
                    a, b
                ),
            )
        finally:
            send([self.nodes[name]], signal.SIGCONT)

    def start_old_store(self) -> int:
        """Serves a copy of the bucket as it is now. With lossy[4] set to the port, storage goes there and back for four in seven requests for a key's mark."""
        self.copy_disk("store", f"{self.dir}/old", link=True)
        self.commands["old"] = ["storage", "--bind", BACK, "--port", *free_ports(1)]
        self.start("old")
        return self.commands["old"][-1]


def path_of(uri: str) -> str:
    return urllib.parse.urlsplit(uri).path
