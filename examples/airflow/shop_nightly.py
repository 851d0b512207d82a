"""Loads a day of orders exactly once, and then builds the dbt project. See docs/reference/dbt.md."""

import logging
from datetime import UTC, datetime, timedelta
from pathlib import Path

import trino
from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG, Connection, task
from airflow.timetables.interval import CronDataIntervalTimetable

DBT_PROJECT = Path(__file__).resolve().parent.parent / "dbt"


@task
def load(day: str) -> int:
    """Every try has the same key, so one that follows a lost answer only reports the count."""
    gateway = Connection.get("mayfly")
    with trino.dbapi.connect(
        f"https://{gateway.host}:{gateway.port}",
        auth=trino.auth.BasicAuthentication("airflow", gateway.password),
        verify=gateway.extra_dejson["verify"],
        catalog="mayfly",
        schema="shop",
        timezone="UTC",  # part of the statement, so it must not depend on the machine
        session_properties={"mayfly.key": f"shop.orders/{day}"},
    ) as connection:
        cursor = connection.cursor()
        cursor.execute("INSERT INTO orders SELECT * FROM landing WHERE day = date(?)", [day])
        [[rows]] = cursor.fetchall()
        for warning in cursor.stats.get("warnings", []):
            logging.getLogger(__name__).warning(warning)
        return rows


with DAG(
    "shop_nightly",
    # With this timetable, ds is the day that has just ended.
    schedule=CronDataIntervalTimetable("0 2 * * *", timezone="UTC"),
    start_date=datetime(2026, 1, 2, tzinfo=UTC),
    catchup=False,
    max_active_runs=1,
    default_args={"retries": 5, "retry_delay": timedelta(seconds=15)},
):
    load("{{ ds }}") >> BashOperator(
        task_id="dbt_build",
        bash_command="dbt build",
        cwd=str(DBT_PROJECT),
        append_env=True,
        env={
            "MAYFLY_HOST": "{{ conn.mayfly.host }}",
            "MAYFLY_PORT": "{{ conn.mayfly.port }}",
            "MAYFLY_CERTIFICATE": "{{ conn.mayfly.extra_dejson.verify }}",
            "DBT_ENV_SECRET_MAYFLY_TOKEN": "{{ conn.mayfly.password }}",
        },
    )
