"""SQL through a gateway, which needs only a token."""

from __future__ import annotations

import datetime
import os
import warnings
from collections.abc import Generator, Mapping
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, TypedDict, Unpack
from urllib.parse import quote

from mayfly._cluster import Commit, LocalPath
from mayfly._command import MayflyError
from mayfly._protocol import Endpoint, Response
from mayfly._values import Value, spell, spell_option

if TYPE_CHECKING:
    import pyarrow as pa


class StatementOptions(TypedDict, total=False):
    """The session's properties that have these names after `mayfly.`."""

    key: str | None
    replace_newer: bool | None
    deadline: str | datetime.timedelta | None
    max_cost: float | None
    priority: int | None


class Gateway:
    """Runs SQL in Trino's dialect, as the user whose token it has. Threads may share one.

    `certificate` is the cluster's `tls/public.crt`. Each request is repeated for up to `patience`
    while no gateway or leader answers.
    """

    def __init__(
        self,
        url: str,
        token: str,
        *,
        certificate: LocalPath | None = None,
        schema: str | None = None,
        time_zone: str = "UTC",
        patience: datetime.timedelta = datetime.timedelta(minutes=2),
    ) -> None:
        trusted = None if certificate is None else os.fspath(certificate)
        self._endpoint = Endpoint(url, token, trusted, patience.total_seconds())
        self._headers = {"X-Trino-Schema": schema or "", "X-Trino-Time-Zone": time_zone}
        if not all(text.isascii() and text.isprintable() for text in self._headers.values()):
            raise MayflyError("schema and time_zone travel in headers, so they must be ASCII")

    def query(
        self,
        query: str | os.PathLike[str],
        params: Mapping[str, Value] | None = None,
        **options: Unpack[StatementOptions],
    ) -> pa.Table:
        """Runs a query, given as text or as a `Path`, and returns all its rows."""
        import pyarrow as pa

        return pa.concat_tables(list(self.pages(query, params, **options)))

    def pages(
        self,
        query: str | os.PathLike[str],
        params: Mapping[str, Value] | None = None,
        **options: Unpack[StatementOptions],
    ) -> Generator[pa.Table, None, None]:
        """Yields a query's rows in order, a few megabytes at a time. There is at least one page."""
        from mayfly._pages import read_page

        with closing(self._run(query, params, options)) as responses:
            for response in responses:
                _pass_on_warnings(response)
                if "columns" in response.body:
                    yield read_page(response.body["columns"], response.body.get("data", []))

    def execute(
        self,
        statement: str | os.PathLike[str],
        params: Mapping[str, Value] | None = None,
        **options: Unpack[StatementOptions],
    ) -> Commit:
        """Runs a statement that changes tables to its end. Under a `key` it commits only once."""
        with closing(self._run(statement, params, options)) as responses:
            done = next(each for each in responses if "columns" in each.body)
        if "X-Mayfly-Repeat" not in done.headers:
            raise MayflyError(
                "execute takes a statement that changes tables; call query for rows, and give"
                " a session's settings as arguments"
            )
        _pass_on_warnings(done)
        return Commit(
            done.body["updateType"],
            done.body.get("updateCount"),
            done.headers["X-Mayfly-Job"] or None,
            done.headers["X-Mayfly-Repeat"] == "true",
            done.body["data"][0][1] if len(done.body["columns"]) > 1 else None,
        )

    def _run(
        self,
        sql: str | os.PathLike[str],
        params: Mapping[str, Value] | None,
        options: Mapping[str, object],
    ) -> Generator[Response, None, None]:
        pairs = {name: spell_option(value) for name, value in options.items() if value is not None}
        pairs |= {f"param.{spell(name)}": spell(value) for name, value in (params or {}).items()}
        session = ",".join(f"mayfly.{quote(name)}={quote(text)}" for name, text in pairs.items())
        text = sql if isinstance(sql, str) else Path(sql).read_bytes().decode("utf-8-sig")
        more = {"X-Trino-Session": session, "X-Mayfly-Zones": "offsets"}
        return self._endpoint.run(text, self._headers | more)


def _pass_on_warnings(response: Response) -> None:
    """That a write is a repeat is no fault, and its `Commit` says so."""
    for warning in response.body["warnings"]:
        if not warning["message"].startswith("This statement had already committed"):
            warnings.warn(warning["message"], stacklevel=3)
