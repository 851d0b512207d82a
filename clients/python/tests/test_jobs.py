import datetime
import os
import pickle
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from enum import Enum
from pathlib import Path
from typing import Any

import pytest
from conftest import CHECKOUT

import mayfly


@contextmanager
def no_workers(home: Path) -> Iterator[None]:
    subprocess.run(["mayfly", "stop", "platform"], cwd=home, check=True)
    try:
        yield
    finally:
        subprocess.run(["mayfly", "start", "platform"], cwd=home, check=True)


def test_parameters_stay_values(cluster: mayfly.Cluster, tmp_path: Path) -> None:
    params: dict[str, mayfly.Value] = {
        "t": "--é=\n' OR 1=1 $d",
        "d": datetime.date(2027, 1, 5),
        "s": datetime.datetime(2027, 1, 5, 1, 2, 3, 4),
        "n": Decimal("1E+3"),
        "b": False,
    }
    query = tmp_path / "a query"
    query.write_text(
        "SELECT $t t, DATE $d d, TIMESTAMP $s s, CAST($n AS DECIMAL(6,1)) n, CAST($b AS BOOLEAN) b"
    )
    job = cluster.sql(query, "-params", params, deadline=datetime.timedelta(hours=1), priority=0)
    assert job.read().to_pylist() == [params]
    assert job.status()["limits"]["deadlineMs"] == 3_600_000
    with pytest.raises(TypeError, match="None"):
        cluster.sql(query, "none", {"t": None})


def test_an_enums_member_is_its_value(cluster: mayfly.Cluster) -> None:
    text: Any = Enum("text", {"EU": "eu", "NAME": "r", "PATH": "by-enum"}, type=str)
    number: Any = Enum("number", {"TWO": 2}, type=int)
    params = {text.NAME: text.EU, "n": number.TWO}
    cluster.sql("SELECT $r r, $n n", text.PATH, params, priority=number.TWO).wait()
    assert cluster.read("by-enum").to_pylist() == [{"r": "eu", "n": "2"}]


def test_a_jar_runs_with_arguments(cluster: mayfly.Cluster, tmp_path: Path) -> None:
    (tmp_path / "clicks.csv").write_text("1,7,1,/,10,1\n2,7,1,/,30,1\n")
    (tmp_path / "billing.csv").write_text("7,plan,region,0.5\n")
    cluster.put(tmp_path, "nightly")
    (jar,) = CHECKOUT.glob("examples/target/mayfly-examples-*.jar")
    args = ["nightly/clicks.csv", "nightly/billing.csv", "header=false"]
    job = cluster.submit(jar, "dev.mayfly.examples.NightlyJob", "usage", args)
    assert job.read().to_pylist() == [
        {"account_id": 7, "day": 0, "clicks": 2, "bytes": 40, "cost": Decimal(20)}
    ]


def test_errors_name_their_cause(cluster: mayfly.Cluster, tmp_path: Path) -> None:
    (tmp_path / "bad.csv").write_text("n\n1\noops\n")
    cluster.put(tmp_path / "bad.csv", "bad")
    job = cluster.sql("CREATE EXTERNAL TABLE t (n INT) LOCATION 'bad'; SELECT n FROM t", "failed")
    with pytest.raises(mayfly.JobError, match=f"job {job.id} .*bad/bad.csv.*oops") as caught:
        job.wait()
    assert caught.value.status["state"] == "FAILED"
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)
    with pytest.raises(mayfly.MayflyError, match="line 1.*nope"):
        cluster.sql("SELECT nope", "refused")
    with pytest.raises(mayfly.MayflyError, match="cannot run /no/mayfly"):
        mayfly.Cluster(command="/no/mayfly").read("failed")


def test_a_key_joins_a_job_and_starts_anew_after_a_cancel(
    cluster: mayfly.Cluster, home: Path
) -> None:
    with no_workers(home):
        first = cluster.sql("SELECT 1 n", "retried", key="retried")
        assert cluster.sql("SELECT 1 n", "retried", key="retried").id == first.id
        cluster.job(first.id).cancel()
    with pytest.raises(mayfly.JobError, match="was cancelled"):
        first.wait()
    assert cluster.sql("SELECT 1 n", "retried", key="retried").read().to_pylist() == [{"n": 1}]


def test_an_append_of_two_jobs_is_applied_once(cluster: mayfly.Cluster) -> None:
    def add(day: str) -> list[dict[str, int]]:
        staged = f"staged/{day}"
        for source, output, value in (("sum", staged, "n + 1"), (staged, "sum", "n")):
            query = f"CREATE EXTERNAL TABLE t LOCATION '{source}'; SELECT {value} AS n FROM t"
            job = cluster.sql(query, output, key=f"{output}/{day}", replace=True)
            assert job.wait()["counts"]["inputBytes"] > 0
        return cluster.read("sum").to_pylist()

    cluster.sql("SELECT 0 AS n", "sum").wait()
    assert add("monday") == add("monday") == [{"n": 1}]
    assert add("tuesday") == add("monday") == [{"n": 2}]

    back = "CREATE EXTERNAL TABLE t LOCATION 'staged/monday'; SELECT n FROM t"
    with pytest.raises(mayfly.MayflyError, match="--allow-loop"):
        cluster.sql(back, "sum", key="back", replace=True)
    job = cluster.sql(back, "sum", key="back", replace=True, allow_loop=True)
    assert job.read().to_pylist() == [{"n": 1}]


def test_a_changed_task_is_refused_until_it_says_what_it_means(cluster: mayfly.Cluster) -> None:
    first = cluster.sql("SELECT 1 n", "changed", key="changed", replace=True).wait()
    with pytest.raises(mayfly.MayflyError, match="--on-change rerun"):
        cluster.sql("SELECT 2 n", "changed", key="changed", replace=True)
    assert cluster.sql("SELECT 2 n", "changed", key="changed", on_change="keep").id == first["id"]
    again = cluster.sql("SELECT 2 n", "changed", key="changed", replace=True, on_change="rerun")
    assert again.read().to_pylist() == [{"n": 2}]


def test_the_daily_example_can_be_run_again(home: Path) -> None:
    def run(day: str, rows: str) -> list[str]:
        (home / "sales.csv").write_text("city,amount\n" + rows)
        example = [sys.executable, CHECKOUT / "clients/python/examples/daily.py", day, "sales.csv"]
        environment = {**os.environ, "PYTHONPATH": str(Path(mayfly.__file__).parents[1])}
        return subprocess.check_output(example, cwd=home, env=environment, text=True).splitlines()

    assert run("2027-01-04", "Oslo,1.50\nOslo,2\n") == ["2027-01-04 Oslo 3.50"]
    assert run("2027-01-05", "Lima,4\n") == ["2027-01-04 Oslo 3.50", "2027-01-05 Lima 4.00"]
    late = run("2027-01-05", "Lima,4\nLima,1\n")
    assert late == ["2027-01-04 Oslo 3.50", "2027-01-05 Lima 5.00"]


def test_a_failed_job_is_resumed_on_mended_input(cluster: mayfly.Cluster, tmp_path: Path) -> None:
    (tmp_path / "uses.csv").write_text("v\n3\n4\n")
    (tmp_path / "rates.csv").write_text("rate\nnone\n")
    cluster.put(tmp_path, "mended")
    failed = cluster.sql(
        "CREATE EXTERNAL TABLE uses (v BIGINT) LOCATION 'mended/uses.csv';"
        "CREATE EXTERNAL TABLE rates (rate VARCHAR) LOCATION 'mended/rates.csv';"
        "SELECT (SELECT sum(v) FROM uses) * CAST(rate AS BIGINT) AS due FROM rates",
        "resumed",
    )
    with pytest.raises(mayfly.JobError, match="none"):
        failed.wait()
    with pytest.raises(mayfly.MayflyError, match="is not running"):
        failed.raise_limits(max_cost=200)
    (tmp_path / "rates.csv").write_text("rate\n2\n")
    cluster.put(tmp_path, "mended", replace=True)
    heir = failed.resume(max_cost=200)
    assert heir.read().to_pylist() == [{"due": 14}]
    assert heir.status()["resume"]["inheritedTasks"] == 1


def test_wait_warns_while_storage_cannot_confirm_a_result(
    cluster: mayfly.Cluster, home: Path
) -> None:
    job = cluster.sql("SELECT 1 AS n", "unconfirmed")
    job.wait()
    subprocess.run(["mayfly", "stop", "storage-1"], cwd=home, check=True)
    try:
        with pytest.warns(match="can't confirm") as seen:
            for _ in range(30):
                if job.wait() and len(seen):
                    break
    finally:
        subprocess.run(["mayfly", "start", "storage-1"], cwd=home, check=True)
