import datetime

import pytest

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
