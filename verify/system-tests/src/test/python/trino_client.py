"""Trino's client and Mayfly's package, which TrinoClientsTest runs: URL CERTIFICATE."""

import os
import sys
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from uuid import UUID
from zoneinfo import ZoneInfo

import pytest
import trino

import mayfly


def cursor(auth: trino.auth.Authentication) -> trino.dbapi.Cursor:
    url, certificate = sys.argv[1:]
    return trino.dbapi.connect(
        url, auth=auth, verify=certificate, catalog="mayfly", schema="sales"
    ).cursor()


ana = cursor(trino.auth.JWTAuthentication(os.environ["ANA"]))
bo = cursor(trino.auth.BasicAuthentication("bo", os.environ["BO"]))
row = [
    -1,
    "it's ? --",
    0.5,
    Decimal("1.25"),
    date(2027, 1, 4),
    datetime(2027, 1, 4, 5, 6, 7, 8),
    None,
]

ana.execute(
    "CREATE TABLE py (n bigint, s varchar, d double, m decimal(5,2), day date, t timestamp(6), "
    "b boolean)"
)
assert ana.execute("INSERT INTO py VALUES (?, ?, ?, ?, ?, ?, ?)", row).fetchall() == [[1]]
assert ana.rowcount == 1
assert ana.execute("SELECT * FROM py WHERE 0-? = 1", [-1]).fetchall() == [row]
assert ana.execute("SELECT n FROM py WHERE n > 0").fetchall() == []
assert ana.execute("SELECT ?, ?", [["a", "b"], {1: "x"}]).fetchall() == [[["a", "b"], {1: "x"}]]
others = [
    b"\0\xff",
    UUID(int=2**127),
    time(5, 6, 7, 8),
    datetime(2027, 7, 4, 1, 2, 3, 4, ZoneInfo("Europe/Oslo")),
    datetime(2027, 7, 4, tzinfo=timezone(timedelta(hours=-3.5))),
]
assert str(ana.execute("SELECT ?, ?, ?, ?, ?", others).fetchall()) == str([others])
with pytest.raises(trino.exceptions.TrinoUserError) as denied:
    bo.execute("SELECT * FROM py")
assert denied.value.error_name == "PERMISSION_DENIED"

package = mayfly.Gateway(sys.argv[1], os.environ["ANA"], certificate=sys.argv[2], schema="sales")
assert list(package.query("SELECT * FROM py").to_pylist()[0].values()) == row
with pytest.raises(mayfly.MayflyError, match="not trusted"):
    mayfly.Gateway(sys.argv[1], os.environ["ANA"]).query("SELECT 1")
