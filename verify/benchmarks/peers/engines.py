"""Each engine as a running service. run() returns its times by name and the files of its result."""

import json
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

from workload import COLUMNS, QUERIES


class Mayfly:
    """A local cluster with the default settings and a worker for each core, and a running client."""

    HOME = Path(__file__).resolve().parents[3]

    def __init__(self, folder, workload, cores):
        self.folder = folder
        self.command("prepare")
        self.command("up", "--workers", cores)
        for format in workload.formats:
            self.command("put", workload.folder / format, f"tables/{format}")
        jdk = subprocess.check_output([self.HOME / "scripts/java-home"], text=True).strip()
        [jar] = self.HOME.glob("clients/cli/target/mayfly-cli-*[0-9].jar")
        self.client = subprocess.Popen(
            [
                f"{jdk}/bin/java",
                "-XX:+UseSerialGC",
                "-cp",
                jar,
                Path(__file__).with_name("Client.java"),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def ask_client(self, *words):
        print(
            *words,
            "--cluster",
            self.folder / "cluster",
            sep="\t",
            file=self.client.stdin,
            flush=True,
        )
        if self.client.stdout.readline() != "0\n":
            raise OSError(f"Mayfly failed to run {words}")

    def command(self, *words):
        line = [self.HOME / "mayfly", "--cluster", self.folder / "cluster", *map(str, words)]
        return subprocess.run(line, stdout=subprocess.PIPE, text=True, check=True).stdout

    def run(self, name, format, keep):
        options = " OPTIONS (header false)" if format == "csv" else ""
        script = self.folder / "query.sql"
        script.write_text(
            "".join(
                f"CREATE EXTERNAL TABLE {table} ({columns}) LOCATION 'tables/{format}/{table}/'{options};"
                for table, columns in COLUMNS.items()
            )
            + QUERIES[name]
        )
        times = {}
        for label, run in {
            "Mayfly": self.ask_client,
            "Mayfly, from the command's launch": self.command,
        }.items():
            start = time.monotonic()
            run("sql", script, "--output", name, "--replace", "--no-header")
            times[label] = time.monotonic() - start
        result = self.folder / "result"
        if keep:
            shutil.rmtree(result, ignore_errors=True)
            self.command("get", name, result)
        return times, list(result.glob("*.csv"))

    def close(self):
        self.client.communicate()
        self.command("down")


class Trino:
    """One server with a heap of 1 GB for each core, which reads the files through its Hive connector."""

    TEXT = "format = 'TEXTFILE', textfile_field_separator = ','"

    def __init__(self, folder, workload, cores, installation, retries):
        self.folder, self.cores, self.retries = folder, cores, retries
        with socket.socket() as free:
            free.bind(("127.0.0.1", 0))
            port = free.getsockname()[1]
        self.url = f"http://127.0.0.1:{port}"
        home = installation / "opt/trino-server"
        self.configure(home, port)
        self.server = subprocess.Popen(
            [
                "setpriv",
                "--pdeathsig",
                "KILL",
                installation / "bin/java",
                f"-Xms{cores}g",
                f"-Xmx{cores}g",
                "-XX:G1HeapRegionSize=32m",
                "-XX:ReservedCodeCacheSize=512m",
                "-XX:+UseTransparentHugePages",
                "-XX:PerMethodRecompilationCutoff=10000",
                "-XX:PerBytecodeRecompilationCutoff=10000",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-G1UsePreventiveGC",
                "-XX:GCLockerRetryAllocationCount=32",
                "-Djdk.attach.allowAttachSelf=true",
                "-Dconfig=etc/config.properties",
                "-cp",
                home / "lib/*",
                "io.trino.server.TrinoServer",
            ],
            cwd=folder,
            stdout=(folder / "log").open("w"),
            stderr=subprocess.STDOUT,
            env=os.environ | {"AWS_EC2_METADATA_DISABLED": "true"},
        )
        for format in workload.formats:
            self.once_ready(f"CREATE SCHEMA {format}", format)
            stored = self.TEXT if format == "csv" else "format = 'PARQUET'"
            for table, columns in COLUMNS.items():
                place = workload.place(format, table).as_uri()
                self.execute(
                    f"CREATE TABLE {table} ({columns}) WITH ({stored}, external_location = '{place}')",
                    format,
                )
                # Statistics are gathered before the clock starts.
                self.once_ready(f"ANALYZE {table}", format)

    def configure(self, home, port):
        memory = f"{2 * self.cores // 3}GB"
        files = {
            "config": [
                "coordinator=true",
                "node.environment=peers",
                "node.bind-ip=127.0.0.1",
                "node.internal-address=127.0.0.1",
                "node.external-address=127.0.0.1",
                f"http-server.http.port={port}",
                f"discovery.uri={self.url}",
                "http-server.log.enabled=false",
                f"query.max-memory={memory}",
                f"query.max-memory-per-node={memory}",
            ],
            "catalog/hive": [
                "connector.name=hive",
                "hive.metastore=file",
                "hive.security=allow-all",
                f"hive.metastore.catalog.dir={self.folder.as_uri()}/tables",
                "hive.compression-codec=NONE",
                "hive.collect-column-statistics-on-write=false",
                "hive.temporary-staging-directory-enabled=false",
            ],
        }
        if self.retries:
            files["config"] += [
                "retry-policy=TASK",
                "fault-tolerant-execution.exchange-encryption-enabled=false",
            ]
            files["exchange-manager"] = [
                "exchange-manager.name=filesystem",
                f"exchange.base-directories={self.folder.as_uri()}/exchange",
            ]
        for part in ["etc/catalog", "plugin"]:
            (self.folder / part).mkdir(parents=True)
        for name, lines in files.items():
            (self.folder / f"etc/{name}.properties").write_text("\n".join(lines))
        for plugin in ["hive", "exchange-filesystem"]:
            (self.folder / "plugin" / plugin).symlink_to(home / "plugin" / plugin)

    def once_ready(self, statement, schema):
        """A server refuses connections, and then statements, for a while after it starts."""
        for tries_left in reversed(range(120)):
            try:
                return self.execute(statement, schema)
            except OSError:
                if not tries_left or self.server.poll() is not None:
                    raise
                time.sleep(1)

    def execute(self, statement, schema, session=""):
        http = build_opener(ProxyHandler({}))
        http.addheaders = [
            ("X-Trino-User", "peer"),
            ("X-Trino-Catalog", "hive"),
            ("X-Trino-Schema", schema),
            ("X-Trino-Session", session),
        ]
        reply = json.load(http.open(Request(self.url + "/v1/statement", statement.encode())))
        while "nextUri" in reply:
            reply = json.load(http.open(reply["nextUri"]))
        if "error" in reply:
            raise OSError(f"Trino: {reply['error']['message']}")

    def session(self, name):
        """The settings that a short search found fastest for the two tuned joins, and else the defaults."""
        broadcast = "join_distribution_type=BROADCAST,join_reordering_strategy=NONE,enable_dynamic_filtering=false"
        writers = (
            f"scale_writers=false,task_scale_writers_enabled=false,"
            f"task_min_writer_count={self.cores},task_max_writer_count={self.cores}"
        )
        if not self.retries:
            return broadcast if name in ("nightly", "variant") else ""
        return f"{broadcast},{writers}" if name == "nightly" else ""

    def run(self, name, format, keep):
        self.execute("DROP TABLE IF EXISTS answer", format)
        start = time.monotonic()
        self.execute(
            f"CREATE TABLE answer WITH ({self.TEXT}) AS {QUERIES[name]}", format, self.session(name)
        )
        times = {
            "Trino, with task retries" if self.retries else "Trino, pipelined": time.monotonic()
            - start
        }
        return times, list((self.folder / "tables" / format / "answer").glob("[!.]*"))

    def close(self):
        self.server.kill()
        self.server.wait()
