"""Follows one statement through Trino's client protocol."""

import ipaddress
import json
import ssl
import time
from collections.abc import Generator, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPMessage, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

from mayfly._command import MayflyError

_REQUEST_SECONDS = 60
_CANCEL_SECONDS = 5
_PAUSE_SECONDS = 0.25
_TRY_AGAIN = (HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT)


class StatementError(MayflyError):
    """A gateway reports that a statement has failed. `name` is Trino's, such as `SYNTAX_ERROR`."""

    def __init__(self, name: str, message: str) -> None:
        super().__init__(name, message)
        self.name = name
        self.message = message

    def __str__(self) -> str:
        return f"{self.name}: {self.message}"


@dataclass(frozen=True)
class Response:
    headers: HTTPMessage
    body: Mapping[str, Any]


class Endpoint:
    """One user's way to the gateways behind one address. Every request is safe to repeat."""

    def __init__(self, url: str, token: str, certificate: str | None, patience: float) -> None:
        address = urlsplit(url)
        if address.scheme not in ("http", "https") or not address.hostname:
            raise MayflyError(f"'{url}' is not a gateway's address, such as https://HOST:PORT")
        if address.scheme == "http" and not _is_loopback(address.hostname):
            raise MayflyError(f"the token would go to {url} in the clear; use https")
        if not (token.strip().isascii() and token.strip().isprintable()):
            raise MayflyError("a token is one line of ASCII")
        self._url = url
        self._authority = address.netloc
        self._authorization = {"Authorization": f"Bearer {token.strip()}"}
        self._patience = patience
        self._tls = None
        if address.scheme == "https":
            try:
                self._tls = ssl.create_default_context(cafile=certificate)
            except OSError as error:
                raise MayflyError(f"cannot read the certificate {certificate}: {error}") from error

    def run(self, sql: str, headers: Mapping[str, str]) -> Generator[Response, None, None]:
        """Yields each response. Leaving early cancels it, but a write outlives an exit."""
        response = self._ask("POST", "/v1/statement", headers, sql.encode())
        may_write = response.headers["X-Mayfly-May-Write"] != "false"
        while "nextUri" in response.body:
            path = urlsplit(response.body["nextUri"]).path
            try:
                yield response
                response = self._ask("GET", path, {})
            except (GeneratorExit, KeyboardInterrupt, SystemExit) as reason:
                if not (may_write and isinstance(reason, SystemExit)):
                    with suppress(OSError, HTTPException):
                        self._send("DELETE", path, {}, None, _CANCEL_SECONDS)
                raise
        if error := response.body.get("error"):
            raise StatementError(error["errorName"], error["message"])
        yield response

    def _ask(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes | None = None
    ) -> Response:
        give_up_at = time.monotonic() + self._patience
        while True:
            try:
                status, head, content = self._send(method, path, headers, body, _REQUEST_SECONDS)
                if status == HTTPStatus.OK:
                    # NaN and the infinities come as text, so the numbers beside them stay text.
                    return Response(head, json.loads(content, parse_float=str))
                problem = f"{status} {content.decode(errors='replace').strip()[:500]}"
                if status not in _TRY_AGAIN:
                    raise MayflyError(f"{self._url} answered {problem}")
            except ssl.SSLCertVerificationError as error:
                raise MayflyError(
                    f"{self._url} is not trusted: {error.verify_message}; pass the cluster's"
                    " tls/public.crt as certificate="
                ) from error
            except (OSError, HTTPException, json.JSONDecodeError, UnicodeDecodeError) as error:
                # A reply that was cut inside its headers looks whole, with no body.
                problem = repr(error)
            if time.monotonic() >= give_up_at:
                outcome = "nothing was run" if method == "POST" else "a write may still commit"
                raise MayflyError(f"no answer from {self._url}, so {outcome}: {problem}")
            time.sleep(_PAUSE_SECONDS)

    def _send(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes | None, seconds: int
    ) -> tuple[int, HTTPMessage, bytes]:
        connection = (
            HTTPConnection(self._authority, timeout=seconds)
            if self._tls is None
            else HTTPSConnection(self._authority, timeout=seconds, context=self._tls)
        )
        with closing(connection):
            connection.request(method, path, body, {**headers, **self._authorization})
            answer = connection.getresponse()
            return answer.status, answer.headers, answer.read()


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
