"""Runs dbt and Airflow as a user with only a token, kills nodes under them, and checks the rows."""

import itertools
import json
import os
import re
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import certifi
import trino

ROOT = Path(__file__).resolve().parents[2]
SHOP = ROOT / "examples/dbt"
FEATURES = ROOT / "verify/examples/features"
FAULTS = ROOT / "verify/examples/faults"
AIRFLOW = Path(sys.executable).with_name("airflow")
PATIENCE_SECONDS = 600

# Each night, one node is killed while one of these runs.
WRITES = [
    "INSERT INTO orders",
    'insert into "mayfly"."shop"."invoices"',
    'merge into "mayfly"."shop"."daily_revenue"',
    'merge into "mayfly"."shop"."account_totals"',
]


class Trial:
    """A cluster, and the clients' settings for it."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.log = (folder / "clients.log").open("w")

    def mayfly(self, *arguments: str) -> str:
        command = [ROOT / "mayfly", *arguments, "--cluster", self.folder / "cluster"]
        return subprocess.check_output(command, text=True, stderr=self.log)

    def node(self, role: str) -> dict[str, Any]:
        nodes = json.loads(self.mayfly("nodes", "--json"))
        return next(node for node in nodes if node["role"] == role or node.get(role))

    def connect(self) -> None:
        token = self.mayfly("user", "add", "ana").strip()
        for schema in ("shop", "shop_dbt_test__audit"):
            self.mayfly("sql", f"CREATE SCHEMA {schema} AUTHORIZATION ana")
        url = urlsplit(self.node("gateway")["address"])
        certificate = str(self.folder / "cluster/tls/public.crt")
        gateway = {"conn_type": "generic", "host": url.hostname, "port": url.port}
        for overriding in ("REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"):
            os.environ.pop(overriding, None)
        os.environ.update(
            AIRFLOW_HOME=str(self.folder / "airflow"),
            AIRFLOW__CORE__DAGS_FOLDER=str(ROOT / "examples/airflow"),
            AIRFLOW__CORE__LOAD_EXAMPLES="false",
            AIRFLOW__DATABASE__SQL_ALCHEMY_CONN=f"sqlite:///{self.folder}/airflow.db",
            AIRFLOW_CONN_MAYFLY=json.dumps(
                gateway | {"password": token, "extra": {"verify": certificate}}
            ),
            DBT_ENV_SECRET_MAYFLY_TOKEN=token,
            DBT_LOG_PATH=str(self.folder),
            DBT_PROFILES_DIR=str(SHOP),
            DBT_TARGET_PATH=str(self.folder / "dbt"),
            DO_NOT_TRACK="1",
            MAYFLY_CERTIFICATE=certificate,
            MAYFLY_HOST=str(url.hostname),
            MAYFLY_PORT=str(url.port),
        )
        self.connection = trino.dbapi.connect(
            url.geturl(),
            auth=trino.auth.BasicAuthentication("ana", token),
            verify=certificate,
            catalog="mayfly",
            schema="shop",
        )

    def run(self, *command: str | Path, project: Path = SHOP) -> None:
        print(*command)
        subprocess.check_call(
            command, cwd=project, stdout=self.log, stderr=self.log, timeout=PATIENCE_SECONDS
        )

    def sql(self, statement: str) -> list[str]:
        rows = self.connection.cursor().execute(statement).fetchall()
        return sorted(" ".join(map(str, row)) for row in rows)

    def expect(self, query: str, *rows: str) -> None:
        found = self.sql(query)
        assert found == sorted(rows), f"{query} gave {found}"

    def running(self, scheduler: dict[str, Any], pattern: str) -> set[str]:
        """The jobs with such a text that have started and not ended."""
        lines = Path(scheduler["dir"], "access.jsonl").read_text().split("\n")[:-1]
        last = {event.get("job"): event for event in map(json.loads, lines)}
        return {
            job
            for job, each in last.items()
            if each["event"] == "start"
            and re.search(pattern, " ".join(each.get("text", "").split()))
        }

    def night(self, day: int, killing: tuple[str, str] | None = None) -> None:
        print("the DAG for day", day)
        command = [AIRFLOW, "dags", "test", "shop_nightly", f"2026-01-{day:02}T02:00:00Z"]
        with subprocess.Popen(command, stdout=self.log, stderr=self.log) as dag:
            try:
                if killing:
                    self.kill(*killing, dag)
                assert dag.wait(PATIENCE_SECONDS) == 0
            finally:
                dag.terminate()

    def kill(self, role: str, write: str, dag: subprocess.Popen[bytes]) -> None:
        leader, victim = self.node("leader"), self.node(role)
        self.await_job(leader, re.escape(write), dag, set())
        os.kill(victim["pid"], signal.SIGKILL)
        print(f"  killed the {role} during {write}")
        time.sleep(3)  # longer than the load's driver asks again
        self.mayfly("start", victim["name"])

    def await_job(
        self, leader: dict[str, Any], pattern: str, client: subprocess.Popen[bytes], known: set[str]
    ) -> set[str]:
        while not (jobs := self.running(leader, pattern) - known):
            assert client.poll() is None, f"the client ended, and {pattern} was not seen"
            time.sleep(0.02)
        return jobs

    def await_end(self, leader: dict[str, Any], jobs: set[str]) -> None:
        while jobs & self.running(leader, ""):
            time.sleep(0.1)

    def most_tries(self, task: str) -> int:
        query = "SELECT max(try_number) FROM task_instance WHERE task_id = ?"
        return sqlite3.connect(self.folder / "airflow.db").execute(query, [task]).fetchone()[0]

    def expect_shop(self, orders: int, revenue: str) -> None:
        self.expect("SELECT order_id FROM orders", *(str(n + 1) for n in range(orders)))
        self.expect("SELECT count(*), sum(amount) FROM invoices", f"{orders} {revenue}")
        self.expect("SELECT sum(orders), sum(revenue) FROM daily_revenue", f"{orders} {revenue}")
        self.expect("SELECT count(*), sum(revenue) FROM account_totals", f"2 {revenue}")
        self.expect("SELECT sum(revenue) FROM revenue_by_plan", revenue)


def check_shop(trial: Trial) -> None:
    for statement in (SHOP / "sources.sql").read_text().split(";")[:-1]:
        trial.sql(statement)
    trial.run("dbt", "build")
    trial.expect_shop(2, "40.00")

    trial.run(AIRFLOW, "db", "migrate")
    for _ in range(2):
        trial.night(2)
        trial.expect_shop(4, "145.00")

    trial.sql(
        "UPDATE accounts SET plan = 'team', updated_at = DATE '2026-01-03' WHERE account_id = 1"
    )
    for day, killing in enumerate(itertools.product(["gateway", "leader"], WRITES), start=3):
        trial.sql(f"INSERT INTO landing VALUES ({day + 2}, DATE '2026-01-{day:02}', 1, 8)")
        trial.night(day, killing)
        trial.expect_shop(day + 2, f"{145 + 10 * (day - 2)}.00")
    assert trial.most_tries("load") > 1, "Airflow did not have to send the load again"
    print("the most tries of dbt:", trial.most_tries("dbt_build"))

    trial.run("dbt", "build", "--full-refresh")
    trial.expect_shop(12, "205.00")
    trial.expect(
        "SELECT account_id, plan, day(dbt_valid_to) FROM account_history",
        "1 basic 3",
        "1 team None",
        "2 team None",
    )
    trial.run("dbt", "docs", "generate")
    catalog = json.loads((trial.folder / "dbt/catalog.json").read_text())
    assert (len(catalog["nodes"]), len(catalog["sources"]), catalog["errors"]) == (7, 2, None)
    column = catalog["nodes"]["model.shop.invoices"]["columns"]["order_id"]
    assert (column["type"], column["comment"]) == ("bigint", "The order's number.")


def check_features(trial: Trial) -> None:
    def dbt(run: int, *arguments: str) -> None:
        trial.run("dbt", *arguments, "--vars", f"{{run: {run}}}", project=FEATURES)

    dbt(1, "build")
    # As a run leaves it that is killed just before it has changed this column's type.
    trial.sql("ALTER TABLE reshaped RENAME COLUMN version TO version__dbt_alter")
    dbt(2, "build")
    trial.expect(
        "SELECT name, ratio, price, big, code FROM kinds",
        'O\'Brien; "Zoë" ? 0.1 19.99 9007199254740993 007',
        "None 3.0 None None None",
        "$day :day -2.5 1.00 -1 x",
    )
    for model in ("two_keys", "reshaped"):
        trial.expect(f"SELECT id, version FROM {model}", "1 1", "2 2", "3 2")
    trial.expect("SELECT * FROM refreshed", "1 1", "2 2")
    trial.expect("SELECT id FROM renamed", "2", "3")
    trial.expect("SELECT id FROM batched JOIN contracted USING (id)", "1", "2", "3")
    trial.expect(
        "SELECT id, dbt_valid_to IS NULL FROM checked", "1 False", "2 False", "2 True", "3 True"
    )
    trial.expect(
        "SELECT id, dbt_is_deleted FROM with_deletions WHERE dbt_valid_to IS NULL",
        "1 True",
        "2 False",
        "3 False",
    )
    trial.expect(
        "SELECT id, typeof(dbt_valid_from) FROM by_day WHERE dbt_is_deleted = 'True'", "1 date"
    )
    trial.expect(
        "SELECT table_name, grantee FROM information_schema.table_privileges", "renamed bo"
    )
    dbt(2, "build", "--full-refresh")
    trial.expect("SELECT * FROM refreshed", "2 2")
    dbt(2, "source", "freshness")


def check_failed_runs(trial: Trial) -> None:
    def dbt(run: int, *arguments: str) -> None:
        trial.run("dbt", "run", *arguments, "--vars", f"{{run: {run}}}", project=FAULTS)

    trial.sql("CREATE TABLE texts AS SELECT '1' AS n")
    for run in (1, 2):
        dbt(run, "--exclude", "slow+", "lenient")
    trial.expect("SELECT count(*) FROM unchanged", "1")
    trial.expect('SELECT count(*) FROM "was_a_view$snapshots"', "1")
    trial.expect(
        "SELECT grantee FROM information_schema.table_privileges WHERE table_name = 'granted'", "cy"
    )
    for bad in ("'n/a'", "NULL"):
        trial.sql(f"UPDATE texts SET n = {bad}")
        with suppress(subprocess.CalledProcessError):
            dbt(2, "--full-refresh", "--select", "amounts", "more_amounts")
            raise AssertionError(f"the contracts took {bad}")
        trial.expect("SELECT n FROM amounts", "1")
        trial.expect("SELECT n FROM more_amounts", "1", "1")
    trial.expect("SELECT n || '!', typeof(m) FROM retyped", "1! bigint", "1! bigint")
    trial.expect("SELECT n, run FROM by_predicate", "1 2", "2 1", "2 2")
    assert '"retyped" drop column' not in (trial.folder / "dbt.log").read_text()

    trial.run("dbt", "seed", "--vars", "{run: 1}", project=FAULTS)
    with suppress(subprocess.CalledProcessError):
        trial.run("dbt", "seed", "--vars", "{run: 0}", project=FAULTS)
        raise AssertionError("the seed rounded a rate")
    trial.expect("SELECT rate FROM rates", "1.5")
    trial.run("dbt", "seed", "--vars", "{run: 2}", project=FAULTS)
    trial.expect("SHOW TABLES LIKE 'rates%'", "rates")


def check_warnings(trial: Trial) -> None:
    (trial.folder / "unclean").mkdir()
    (trial.folder / "unclean/a.csv").write_text("n\n1\nx\ny\n")
    trial.mayfly("put", str(trial.folder / "unclean"), "unclean")
    trial.mayfly(
        "sql",
        "CREATE EXTERNAL TABLE shop.unclean (n INT) LOCATION 'unclean' OPTIONS (max_bad_records 2)",
    )
    run = ["dbt", "run", "--select", "lenient", "--vars", "{run: 1}"]
    # The second run reads the files in a statement that is not its main one.
    for _ in range(2):
        shown = subprocess.check_output(run, cwd=FAULTS, text=True, stderr=trial.log)
        assert "lenient: Bad records of the input that were left out: 2" in shown, shown

    other_bundle = os.environ | {"REQUESTS_CA_BUNDLE": certifi.where()}
    refused = subprocess.run(
        run, cwd=FAULTS, env=other_bundle, capture_output=True, text=True, timeout=50, check=False
    )
    assert "CERTIFICATE_VERIFY_FAILED" in refused.stdout, refused.stdout


@contextmanager
def until_killed(trial: Trial, command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, cwd=FAULTS, stdout=trial.log) as run:
        try:
            yield run
        finally:
            run.kill()


def await_held_job(
    trial: Trial, leader: dict[str, Any], run: subprocess.Popen[bytes], known: set[str]
) -> set[str]:
    """A run's next job that needs workers, while there are none."""
    while True:
        jobs = trial.await_job(leader, "", run, known)
        if any(
            json.loads(trial.mayfly("status", job, "--json"))["state"] == "RUNNING" for job in jobs
        ):
            return jobs


def step_to_write(
    trial: Trial, leader: dict[str, Any], run: subprocess.Popen[bytes], write: str
) -> set[str]:
    """Lets a run have workers only while it is paused, so that its write gets none."""
    while (jobs := await_held_job(trial, leader, run, set())) != trial.running(leader, write):
        run.send_signal(signal.SIGSTOP)
        trial.mayfly("start", "host-1")
        trial.await_end(leader, jobs)
        trial.mayfly("stop", "host-1")
        run.send_signal(signal.SIGCONT)
    return jobs


def overlap_with_a_killed_run(trial: Trial, command: list[str], table: str) -> None:
    """Kills a run in its write, and holds the workers until the next run needs them too."""
    print(*command, "twice")
    leader = trial.node("leader")
    trial.mayfly("stop", "host-1")
    with until_killed(trial, command) as first:
        orphan = step_to_write(trial, leader, first, f'into {table}"')
    with until_killed(trial, command) as second:
        rival = await_held_job(trial, leader, second, orphan)
        assert orphan | rival <= trial.running(leader, ""), "the two runs did not overlap"
        trial.mayfly("start", "host-1")
        assert second.wait(PATIENCE_SECONDS) == 0
    trial.await_end(leader, orphan)


def check_killed_runs(trial: Trial) -> None:
    day = ["--event-time-start", "2026-01-01", "--event-time-end", "2026-01-02"]
    build = ["dbt", "build", "--vars", "{run: 2}", *day, "--select"]
    trial.sql(
        "CREATE TABLE events AS SELECT id, TIMESTAMP '2026-01-01 10:00:00' AS seen, 'old' AS label,"
        " 1 AS size FROM (VALUES 1, 2) AS t (id)"
    )
    trial.run(*build, "slow+", project=FAULTS)
    trial.sql("UPDATE events SET label = 'new', size = 6000")
    for model in ("by_batch", "by_key", "by_check"):
        overlap_with_a_killed_run(trial, [*build, model], f'"mayfly"."shop"."{model}')
    for model in ("by_batch", "by_key", "by_check WHERE dbt_valid_to IS NULL"):
        trial.expect(f"SELECT id, label FROM {model}", "1 new", "2 new")
    trial.expect("SELECT count(*) FROM by_check", "4")


def main() -> None:
    trial = Trial(Path(tempfile.mkdtemp(prefix="mayfly-examples-")))
    print("the logs are in", trial.folder)
    try:
        trial.mayfly("up", "--tls", *sys.argv[1:])
        trial.connect()
        check_shop(trial)
        check_features(trial)
        check_failed_runs(trial)
        check_warnings(trial)
        check_killed_runs(trial)
        print("every answer was right")
    finally:
        trial.mayfly("down")


if __name__ == "__main__":
    main()
