import datetime
import json
import math
import pickle
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import trino

import mayfly
from mayfly._protocol import Endpoint

EVERY_TYPE = """
SELECT true AS b, 1 AS i, -9223372036854775807 AS l, 1e300 AS d, 12.50 AS m, 'é"' AS s,
    DATE '2027-01-05' AS day, CAST('2027-01-05 01:02:03' AS timestamp(6)) AS t,
    ARRAY[1, NULL] AS a, MAP(ARRAY[1], ARRAY[ARRAY['x']]) AS p, CAST(NULL AS bigint) AS nothing,
    ARRAY[CAST(ROW(1, 'y') AS ROW(n bigint, "s t" varchar)), NULL] AS r,
    TINYINT '-1' AS i8, REAL '0.1' AS f32, X'00ff' AS raw, TIME '01:02:03.5' AS clock,
    UUID 'f79c3e09-677c-4bbd-a479-3f349cb785e7' AS id, TIMESTAMP '2027-01-05 01:02' AS t0,
    TIMESTAMP '2027-01-05 01:02' - TIMESTAMP '2027-01-07 03:04:05.5' AS length,
    ARRAY[TIMESTAMP '2047-07-05 01:02 Europe/Oslo', TIMESTAMP '2027-07-05 01:02:03.5 -03:30', NULL,
        TIMESTAMP '2027-07-05 01:02 UTC'] AS instants"""


@pytest.fixture(scope="module")
def access(home: Path) -> tuple[str, str]:
    """The gateway's address, and the token of a user who is not trusted."""

    def run(*words: str) -> str:
        return subprocess.check_output(["mayfly", *words], cwd=home, text=True)

    token = run("user", "add", "tess")
    run("sql", "CREATE SCHEMA tess AUTHORIZATION tess")
    nodes = json.loads(run("nodes", "--json"))
    return next(node["address"] for node in nodes if node["role"] == "gateway"), token


@pytest.fixture
def gateway(access: tuple[str, str], monkeypatch: pytest.MonkeyPatch) -> mayfly.Gateway:
    """It can start no process, so it needs neither the command nor a JDK."""
    monkeypatch.setattr(subprocess, "Popen", None)
    return mayfly.Gateway(*access, schema="tess")


@pytest.mark.parametrize("limit", [0, 1])
def test_rows_are_as_a_stored_result_has_them(
    cluster: mayfly.Cluster, access: tuple[str, str], limit: int
) -> None:
    query = f"{EVERY_TYPE} LIMIT {limit}"
    stored = cluster.sql(query, f"every-type-{limit}", dialect="trino").read()

    assert stored.num_rows == limit
    assert mayfly.Gateway(*access).query(query).equals(stored)


def test_names_may_repeat_and_numbers_need_not_be_finite(gateway: mayfly.Gateway) -> None:
    table = gateway.query("SELECT x, x FROM (VALUES 1e0, infinity(), nan()) t (x) ORDER BY 1")

    assert table.column_names == ["x", "x"]
    assert table[1].to_pylist() == pytest.approx([1, math.inf, math.nan], nan_ok=True)


@pytest.mark.parametrize("source", ["", "FROM information_schema.schemata LIMIT 1"])
@pytest.mark.parametrize(
    ("time", "zone"),
    [
        ("2027-10-31 01:30", "Europe/Oslo"),
        ("9999-12-31 23:59", "Europe/Oslo"),
        ("2027-01-05 12:00", "America/Vancouver"),
    ],
)
def test_an_instant_is_the_same_in_any_zone(
    gateway: mayfly.Gateway, time: str, zone: str, source: str
) -> None:
    utc = f"TIMESTAMP '{time} UTC'"
    moved = f"{utc} AT TIME ZONE '{zone}'"
    table = gateway.query(f"SELECT {utc}, {moved}, ARRAY[{moved}] {source}")

    assert table[0][0] == table[1][0] == table[2][0][0]


def test_a_keyed_write_is_applied_once_and_its_values_stay_values(gateway: mayfly.Gateway) -> None:
    gateway.execute("CREATE TABLE notes (day date, note varchar, blank varchar)")
    insert = "INSERT INTO notes VALUES (DATE $day, $Note, $blank)"
    values = {"day": datetime.date(2027, 1, 5), "Note": "'); --\n+é, a=$day ?", "blank": ""}

    first = gateway.execute(insert, values, key="notes/5, a=b")
    again = gateway.execute(insert, values, key="notes/5, a=b")
    with pytest.raises(mayfly.StatementError, match="another statement"):
        gateway.execute(insert, {**values, "Note": "other"}, key="notes/5, a=b")

    assert (first.rows, first.repeat, bool(first.job)) == (1, False, True)
    assert again == mayfly.Commit("INSERT", 1, first.job, True)
    assert [list(row.values()) for row in gateway.query("SELECT * FROM notes").to_pylist()] == [
        list(values.values())
    ]
    assert gateway.execute("DROP TABLE IF EXISTS nothing") == mayfly.Commit(
        "DROP TABLE", None, None, False
    )


def test_a_large_result_comes_in_ordered_pages(gateway: mayfly.Gateway) -> None:
    pages = list(
        gateway.pages(
            "SELECT n, lpad('', 2000, 'x') AS pad FROM UNNEST(sequence(1, 5000)) t (n) ORDER BY n",
            deadline=datetime.timedelta(hours=1),
        )
    )

    assert len(pages) > 1
    assert [n for page in pages for n in page["n"].to_pylist()] == list(range(1, 5001))


def test_failures_name_their_causes(gateway: mayfly.Gateway, access: tuple[str, str]) -> None:
    with pytest.raises(mayfly.StatementError) as failed:
        gateway.query("SELECT 1 / n FROM (VALUES 0, 1) t (n)")
    assert pickle.loads(pickle.dumps(failed.value)).name == "DIVISION_BY_ZERO"
    for other in ("SHOW SCHEMAS", "SET SESSION mayfly.key = 'forgotten at once'"):
        with pytest.raises(mayfly.MayflyError, match="changes tables"):
            gateway.execute(other)
    with pytest.raises(mayfly.MayflyError, match="401"):
        mayfly.Gateway(access[0], "wrong").query("SELECT 1")
    with pytest.raises(mayfly.MayflyError, match="in the clear"):
        mayfly.Gateway("http://gateway.invalid", "token")


def test_a_write_and_its_repeat_warn_of_bad_records(
    cluster: mayfly.Cluster, access: tuple[str, str], tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("n\n1\nx\ny\n")
    cluster.put(tmp_path, "unclean")
    cluster.execute(
        "CREATE TABLE tess.clean (n INT); CREATE EXTERNAL TABLE tess.unclean (n INT)"
        " LOCATION 'unclean' OPTIONS (max_bad_records 2)"
    )
    load = "INSERT INTO tess.clean SELECT n FROM tess.unclean"
    clients: list[mayfly.Gateway | mayfly.Cluster] = [mayfly.Gateway(*access), cluster]

    for client in clients:
        for repeat in (False, True):
            with pytest.warns(UserWarning, match="left out: 2"):
                assert client.execute(load, key=type(client).__name__).repeat == repeat

    cursor = trino.dbapi.connect(
        access[0],
        http_headers={"Authorization": f"Bearer {access[1].strip()}"},
        session_properties={"mayfly.key": "Gateway"},
        timezone="UTC",
    ).cursor()
    assert cursor.execute(load).fetchall() == [[1]]
    repeated, left_out = cursor.stats["warnings"]
    assert "already committed" in repeated
    assert left_out.endswith("left out: 2")
    assert [each["message"] for each in cursor.warnings] == [repeated, left_out]
    assert cursor.update_type == "INSERT"

    dbt = trino.dbapi.connect(
        access[0], http_headers={"Authorization": access[1].strip()}, source="dbt-trino-1.10.1"
    ).cursor()
    with pytest.raises(trino.exceptions.TrinoUserError, match=r"macros/mayfly\.sql"):
        dbt.execute(load).fetchall()
    dbt.connection.cursor().execute("set session mayfly.dbt_macros = true").fetchall()
    assert dbt.execute(load).fetchall() == [[1]]
    assert dbt.update_type == f"INSERT [warning: {left_out}]"


def test_trinos_client_has_the_warning_of_a_repeat(access: tuple[str, str]) -> None:
    cursor = trino.dbapi.connect(
        access[0],
        http_headers={"Authorization": f"Bearer {access[1].strip()}"},
        session_properties={"mayfly.key": "warned"},
        timezone="UTC",
    ).cursor()
    cursor.execute("CREATE TABLE tess.warned (n INT)").fetchall()
    assert not cursor.warnings

    cursor.execute("CREATE TABLE tess.warned (n INT)").fetchall()
    assert ["already committed" in each["message"] for each in cursor.warnings] == [True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="l10-trinos-client-drops-warnings")
def test_trinos_client_has_the_warning_of_bad_records(
    cluster: mayfly.Cluster, access: tuple[str, str], tmp_path: Path
) -> None:
    (tmp_path / "a.csv").write_text("n\nx\n")
    cluster.put(tmp_path, "spoilt")
    cluster.execute(
        "CREATE EXTERNAL TABLE tess.spoilt (n INT) LOCATION 'spoilt' OPTIONS (max_bad_records 1)"
    )
    headers = {"Authorization": access[1].strip()}
    cursor = trino.dbapi.connect(access[0], http_headers=headers).cursor()

    cursor.execute("CREATE TABLE tess.unspoilt AS SELECT n FROM tess.spoilt").fetchall()

    assert cursor.warnings


def test_a_reply_that_is_cut_in_its_headers_is_asked_for_again() -> None:
    whole = b'HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n{"id":"a"}'
    replies = [whole, whole[:25]]

    class Cutting(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.wfile.write(replies.pop())

    with HTTPServer(("127.0.0.1", 0), Cutting) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = Endpoint(f"http://127.0.0.1:{server.server_port}", "token", None, 60)
        try:
            assert [each.body for each in endpoint.run("", {})] == [{"id": "a"}]
        finally:
            server.shutdown()


def test_an_exit_leaves_a_write_running(gateway: mayfly.Gateway, access: tuple[str, str]) -> None:
    endpoint = Endpoint(*access, None, 60)
    responses = endpoint.run("CREATE TABLE tess.outlives AS SELECT 1 AS n", {})
    body = next(responses).body
    with pytest.raises(SystemExit):
        responses.throw(SystemExit())

    while "nextUri" in body:
        body = endpoint._ask("GET", urlsplit(body["nextUri"]).path, {}).body
    assert gateway.query("SELECT * FROM outlives").num_rows == 1
