"""Generates a skewed clickstream. The same number of rows always gives the same values."""

from pathlib import Path

import duckdb

ROWS_PER_FILE = 1_000_000

TEXT_COLUMNS = {
    "event_id": "BIGINT",
    "ts": "TIMESTAMP",
    "user_id": "BIGINT",
    "region": "VARCHAR",
    "url": "VARCHAR",
    "latency": "INTEGER",
}

# Each table's format, and how many times fewer rows it has than were asked for.
TABLES = {"clicks": ("parquet", 1), "csv_log": ("csv", 5), "json_log": ("json", 10)}

# One row in 50 repeats an earlier event. One user has a fifth of the rows, and the others follow a
# power law. Users' ids are dense, and sessions' ids are scattered.
ROWS = """
WITH events AS (
  SELECT i, CASE WHEN hash(i, 0) % 50 = 0 THEN floor(i * chance(i, 1))::BIGINT ELSE i END AS e
  FROM range({first}, {end}) AS numbers(i)
), users AS (
  SELECT *, CASE WHEN chance(e, 2) < 0.2 THEN 7
    ELSE 1000 + floor(pow(chance(e, 3), 3) * {rows} / 5)::BIGINT END AS user_id FROM events
)
SELECT e AS event_id,
  TIMESTAMP '2027-01-04' + to_microseconds(((i + 99 * chance(i, 4)) * 7 * 86400e6 / {rows})::BIGINT) AS ts,
  user_id,
  (hash(user_id * 8 + e * 7 // {rows}) >> 1)::BIGINT AS session_id,
  'region-' || floor(pow(chance(e, 5), 3) * 200)::INTEGER AS region,
  ['phone', 'desktop', 'tablet', 'tv'][1 + floor(pow(chance(e, 6), 2) * 4)::INTEGER] AS device,
  'https://shop' || floor(pow(chance(e, 7), 4) * 30)::INTEGER || '.example/'
    || ['item', 'search', 'cart', 'checkout'][1 + floor(pow(chance(e, 8), 3) * 4)::INTEGER]
    || '/' || floor(pow(chance(e, 9), 4) * {rows} / 100)::BIGINT || '?from=feed' AS url,
  CASE WHEN chance(e, 10) < 0.2
    THEN 'cheap thing ' || floor(pow(chance(e, 11), 3) * 500000)::INTEGER END AS phrase,
  floor(-ln(1 - chance(e, 12)) * 200000)::INTEGER AS latency,
  round(-ln(1 - chance(e, 13)) * 40, 4) AS amount
FROM users
"""


def generate(folder: Path, table: str, rows: int) -> None:
    """Writes a table's files, unless they are there already."""
    if (folder / table).exists():
        return
    kind, fewer = TABLES[table]
    columns = "*" if kind == "parquet" else ", ".join(TEXT_COLUMNS)
    unfinished = folder / f"{table}.unfinished"
    unfinished.mkdir(parents=True, exist_ok=True)
    with duckdb.connect() as database:
        database.sql("CREATE MACRO chance(n, salt) AS (hash(n * 16 + salt) >> 11) / pow(2, 53)")
        for first in range(0, rows // fewer, ROWS_PER_FILE):
            query = ROWS.format(
                first=first, end=min(first + ROWS_PER_FILE, rows // fewer), rows=rows
            )
            file = unfinished / f"{first:012}.{kind}"
            database.sql(f"COPY (SELECT {columns} FROM ({query})) TO '{file}' (FORMAT {kind})")
    unfinished.rename(folder / table)
