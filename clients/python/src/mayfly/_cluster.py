"""A cluster and its jobs."""

from __future__ import annotations

import datetime
import os
import tempfile
import warnings
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Unpack

from mayfly._command import MayflyError, call
from mayfly._values import Value, spell, spell_option

if TYPE_CHECKING:
    import pyarrow as pa

LocalPath = str | os.PathLike[str]

Dialect = Literal["mayfly", "trino"]


class JobOptions(TypedDict, total=False):
    """The options of `mayfly sql` and `mayfly submit` that have these names."""

    key: str | None
    on_change: Literal["keep", "rerun"] | None
    lookup: str | list[str] | None
    allow_loop: bool
    replace: bool
    replace_newer: bool
    name: str | None
    deadline: str | datetime.timedelta | None
    max_cost: float | None
    priority: int | None


@dataclass(frozen=True)
class Commit:
    """What a statement that changes tables has done."""

    type: str
    """Its first words, such as `INSERT`."""
    rows: int | None
    """How many it wrote or changed, or None if it changed only definitions."""
    job: str | None
    """The job that committed it, or None if there was nothing to do."""
    repeat: bool
    """Whether an earlier call with its key did the work."""
    files: int | None = None
    """How many files its `COPY INTO` has loaded, or None if it had none."""


class JobError(MayflyError):
    """A job ended without publishing. `status` is as in `Job.status`."""

    def __init__(self, status: Mapping[str, Any]) -> None:
        # Its one argument lets a scheduler pickle it.
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        status = self.status
        text = f"job {status['id']} ({status['name']}) "
        if failure := status.get("failure"):
            return f"{text}failed: {failure['message']}"
        by = status.get("cancelledBy")
        return f"{text}was {status['state'].lower()}" + (f" by {by}" if by else "")


class Cluster:
    """One user's way to one cluster.

    `folder` holds the profile, as for `--cluster`. `command` is the `mayfly` script.
    """

    def __init__(self, folder: LocalPath = ".mayfly", command: LocalPath = "mayfly") -> None:
        self._folder = Path(folder).absolute()
        name = os.fspath(command)
        self._command = os.path.abspath(name) if os.path.dirname(name) else name

    def put(
        self, local: LocalPath, prefix: str, *, add: bool = False, replace: bool = False
    ) -> None:
        """Stores a file or a folder's contents under `prefix`, as `mayfly put` does."""
        self._call("put", [os.fspath(local), prefix], {"add": add, "replace": replace})

    def sql(
        self,
        query: str | os.PathLike[str],
        output: str,
        params: Mapping[str, Value] | None = None,
        *,
        format: Literal["parquet", "csv", "jsonl"] = "parquet",
        schema: str | None = None,
        dialect: Dialect | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Starts a query, given as text or as a `Path`, and returns once its job is durable."""
        source, text = _source(query)
        settings = {"format": format, "schema": schema, "dialect": dialect, "param": _pairs(params)}
        return self._start("sql", [source], output, {**settings, **options}, text)

    def execute(
        self,
        statement: str | os.PathLike[str],
        params: Mapping[str, Value] | None = None,
        *,
        schema: str | None = None,
        dialect: Dialect | None = None,
        **options: Unpack[JobOptions],
    ) -> Commit:
        """Runs a statement that changes tables to its end. Under a `key` it commits only once."""
        source, text = _source(statement)
        settings = {"schema": schema, "dialect": dialect, "param": _pairs(params)}
        done = self._call("sql", [source], {**settings, **options}, text)
        if "type" not in done:
            raise JobError(done)
        if count := done.get("badRecords"):
            warnings.warn(f"Bad records of the input that were left out: {count}", stacklevel=2)
        return Commit(
            done["type"], done.get("rows"), done.get("job"), done["repeat"], done.get("files")
        )

    def submit(
        self,
        jar: LocalPath,
        class_name: str,
        output: str | None,
        args: Sequence[Value] = (),
        *,
        repeatable: bool = False,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Starts a Java job, and returns once it is durable. A table's write has no `output`."""
        if isinstance(args, str):
            raise TypeError("args must be a list of arguments, not one string")
        arguments = [os.fspath(jar), class_name, *map(spell, args)]
        return self._start("submit", arguments, output, {**options, "repeatable": repeatable})

    def job(self, id: str) -> Job:
        """A job that was started earlier, by any process."""
        return Job(self, id)

    def read(self, path: str) -> pa.Table:
        """Reads an output, one version's manifest, or a folder of outputs, checked and whole."""
        # A task that only submits need not load Arrow.
        from mayfly._tables import read_outputs

        with tempfile.TemporaryDirectory(prefix="mayfly-") as scratch:
            report = self._call("get", [path, f"{scratch}/result"])
            if count := report["badRecords"]:
                warnings.warn(f"{path}: bad records were set aside ({count})", stacklevel=2)
            return read_outputs(path, report["outputs"])

    def _start(
        self,
        command: str,
        arguments: Sequence[str],
        output: str | None,
        options: Mapping[str, object],
        text: str = "",
    ) -> Job:
        keyed = options.get("key") is not None
        options = {**options, "output": output, "detach": True, "retry": keyed}
        report = self._call(command, arguments, options, text)
        if "id" not in report:
            return _CommittedJob(self, report["job"])
        if output is not None and not report["output"]:
            # A statement before the query has failed, so the query was never submitted.
            raise JobError(report)
        return Job(self, report["id"])

    def _call(
        self,
        command: str,
        arguments: Sequence[str],
        options: Mapping[str, object] | None = None,
        text: str = "",
    ) -> Any:
        words = [self._command, command, f"--cluster={self._folder}", "--json"]
        for name, given in (options or {}).items():
            option = "--" + name.replace("_", "-")
            for value in given if isinstance(given, list) else [given]:
                if value is True:
                    words.append(option)
                elif value is not None and value is not False:
                    words.append(f"{option}={spell_option(value)}")
        return call([*words, "--", *arguments], text)


class Job:
    """A job that the cluster has accepted. It goes on if this process ends."""

    def __init__(self, cluster: Cluster, id: str) -> None:
        self._cluster = cluster
        self.id = id

    def __repr__(self) -> str:
        return f"Job({self.id!r})"

    def status(self) -> dict[str, Any]:
        """The job now, as `mayfly status --json` gives it."""
        return self._ask("status")

    def wait(self) -> dict[str, Any]:
        """Returns its status once it has succeeded, or raises `JobError` with the cause."""
        status = self._ask("wait")
        if status["state"] != "SUCCEEDED":
            raise JobError(status)
        return status

    def raise_limits(
        self, *, deadline: str | datetime.timedelta | None = None, max_cost: float | None = None
    ) -> None:
        """Gives it more time, counted from its submit, or more money while it runs."""
        self._cluster._call("limit", [self.id], {"deadline": deadline, "max_cost": max_cost})

    def resume(
        self,
        *,
        deadline: str | datetime.timedelta | None = None,
        max_cost: float | None = None,
        repeatable: bool = False,
        jar: LocalPath | None = None,
        replace_newer: bool = False,
    ) -> Job:
        """Starts a job that goes on from this failed one's work, as `mayfly resume` does."""
        options = {"deadline": deadline, "max_cost": max_cost, "repeatable": repeatable}
        more = {"jar": None if jar is None else os.fspath(jar), "detach": True}
        newer = {"replace_newer": replace_newer}
        started = self._cluster._call("resume", [self.id], {**options, **more, **newer})
        return Job(self._cluster, started["id"])

    def cancel(self) -> None:
        """Stops it, or gives up a failed job's work. Raises `MayflyError` if that is too late."""
        self._ask("cancel")

    def read(self) -> pa.Table:
        """Waits, and reads the version that this job published, even if there is a newer one."""
        manifest = self.wait().get("manifest")
        if not manifest:
            raise MayflyError(f"job {self.id} published no output; query the table that it wrote")
        return self._cluster.read(manifest)

    def _ask(self, command: str) -> dict[str, Any]:
        return dict(self._cluster._call(command, [self.id]))


class _CommittedJob(Job):
    """The job that spent a key. The key is kept for good, but its job leaves the history."""

    def wait(self) -> dict[str, Any]:
        try:
            return super().wait()
        except MayflyError:
            return {"id": self.id, "state": "SUCCEEDED", "repeat": True}


def _source(sql: str | os.PathLike[str]) -> tuple[str, str]:
    """The command's argument, and its standard input."""
    return ("-", sql) if isinstance(sql, str) else (os.path.abspath(sql), "")


def _pairs(params: Mapping[str, Value] | None) -> list[str]:
    return [f"{spell(name)}={spell(value)}" for name, value in (params or {}).items()]
