import datetime
import subprocess
from pathlib import Path

import pytest
from conftest import CHECKOUT

import mayfly


def test_a_keyed_insert_is_applied_once(cluster: mayfly.Cluster) -> None:
    cluster.execute("CREATE SCHEMA shop")
    cluster.execute("CREATE TABLE sales (day DATE, n INTEGER NOT NULL)", schema="shop")
    day = datetime.date(2027, 1, 5)
    insert = "INSERT INTO shop.sales VALUES ($day, 1), ($day, 2)"

    first = cluster.execute(insert, {"day": day}, key="sales/5")
    again = cluster.execute(insert, {"day": day}, key="sales/5")
    with pytest.raises(mayfly.JobError, match="Division by zero"):
        cluster.execute("INSERT INTO shop.sales SELECT day, 1 / (n - 2) FROM shop.sales")

    assert (first.type, first.rows, first.repeat) == ("INSERT", 2, False)
    assert again == mayfly.Commit("INSERT", 2, first.job, True)
    rows = cluster.sql("SELECT * FROM sales ORDER BY n", "sold", schema="shop").read()
    assert rows.to_pylist() == [{"day": day, "n": 1}, {"day": day, "n": 2}]


def test_a_failed_statement_before_a_query_is_raised(cluster: mayfly.Cluster) -> None:
    cluster.execute("CREATE SCHEMA steps; CREATE TABLE steps.t AS SELECT 0 AS n")

    with pytest.raises(mayfly.JobError, match="Division by zero"):
        cluster.sql("INSERT INTO steps.t SELECT 1 / n FROM steps.t; SELECT 1 AS n", "never")


def test_a_java_append_can_be_retried(cluster: mayfly.Cluster, tmp_path: Path) -> None:
    (tmp_path / "Copy.java").write_text("""
        import dev.mayfly.api.dataflow.*;
        public class Copy implements TableJob {
          public dev.mayfly.api.plan.Output define(Tables tables, java.util.List<String> arguments)
              throws java.io.IOException {
            return tables.read("copied.a").appendTo("copied.b");
          }
        }""")
    jdk = subprocess.check_output([CHECKOUT / "scripts/java-home"], text=True).strip()
    api = CHECKOUT / "api/target/classes"
    subprocess.run([f"{jdk}/bin/javac", "-cp", str(api), "Copy.java"], cwd=tmp_path, check=True)
    subprocess.run([f"{jdk}/bin/jar", "cf", "copy.jar", "Copy.class"], cwd=tmp_path, check=True)
    cluster.execute(
        "CREATE SCHEMA copied; CREATE TABLE copied.a AS SELECT 1 n; CREATE TABLE copied.b (n INT)"
    )

    first = cluster.submit(tmp_path / "copy.jar", "Copy", None, key="copy").wait()
    again = cluster.submit(tmp_path / "copy.jar", "Copy", None, key="copy")

    assert again.wait()["id"] == first["id"]
    with pytest.raises(mayfly.MayflyError, match="published no output"):
        again.read()
    assert cluster.sql("SELECT * FROM copied.b", "copied").read().num_rows == 1
