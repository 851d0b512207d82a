"""The tables and queries that the engines are compared on. DuckDB makes the files and the answers."""

import duckdb

FORMATS = ["csv", "parquet"]
FILES = 200
ACCOUNTS = 1_000_000
COLUMNS = {
    "clicks": "ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms BIGINT",
    "billing": "account_id BIGINT, plan VARCHAR, region VARCHAR, rate DECIMAL(8,4)",
}
QUERIES = {
    "nightly": """
        SELECT account_id, ts / 86400000 AS day, count(*) AS clicks, sum(bytes) AS bytes, sum(bytes * rate) AS cost
        FROM clicks JOIN billing USING (account_id) GROUP BY account_id, ts / 86400000""",
    "variant": """
        SELECT region, plan, count(*) AS clicks, count(DISTINCT user_id) AS users, sum(bytes * rate) AS cost
        FROM clicks JOIN billing USING (account_id) WHERE bytes * rate > 100 GROUP BY region, plan""",
    "categories": """
        SELECT split_part(url, '/', 5) AS category, count(*) AS clicks, sum(duration_ms) AS ms, max(bytes) AS largest
        FROM clicks WHERE url LIKE '%/item/1%' GROUP BY split_part(url, '/', 5)""",
    "regulars": """
        SELECT user_id, count(*) AS clicks, sum(bytes) AS bytes
        FROM clicks GROUP BY user_id HAVING count(*) >= 4""",
    "hourly": """
        SELECT ts / 3600000 AS hour_number, plan, count(*) AS clicks, sum(duration_ms) AS ms,
            sum(CASE WHEN duration_ms > 3000 THEN 1 ELSE 0 END) AS slow
        FROM clicks JOIN billing USING (account_id) WHERE region = 'eu' GROUP BY ts / 3600000, plan""",
    "pages": """
        SELECT url, count(*) AS clicks, sum(bytes) AS bytes FROM clicks
        WHERE ts >= 1767312000000 AND ts < 1767398400000 GROUP BY url ORDER BY clicks DESC, url LIMIT 100""",
    # Mayfly was not tuned to these two. They were fixed before either engine ran them.
    "daily": """
        SELECT ts / 86400000 AS day, count(*) AS clicks, count(DISTINCT account_id) AS accounts,
            sum(bytes) AS bytes, max(duration_ms) AS slowest
        FROM clicks WHERE url NOT LIKE '%/c/0/%' GROUP BY ts / 86400000 ORDER BY day""",
    "customers": """
        SELECT account_id, region, count(*) AS clicks, sum(bytes) AS traffic, max(ts) AS last_seen
        FROM clicks JOIN billing USING (account_id) WHERE plan IN ('team', 'enterprise') AND duration_ms >= 1000
        GROUP BY account_id, region ORDER BY traffic DESC, account_id LIMIT 50""",
}


def draw(column, limit):
    """SQL for a number below the limit that depends only on the row and the column."""
    return f"(hash(hash(i) // 2 + {column}) % {limit})::BIGINT"


def pick(column, names):
    return f"{names}[1 + {draw(column, len(names))}]"


class Workload:
    """Writes FOLDER/ROWS/FORMAT/TABLE unless it is there, with no headers in the CSV."""

    def __init__(self, folder, rows, formats):
        self.folder, self.formats = folder / str(rows), formats
        self.db = duckdb.connect(config={"integer_division": True})
        done = self.folder / "done"
        if not done.exists():
            self.generate(rows)
            done.touch()
        for table in COLUMNS:
            self.db.sql(f"CREATE VIEW {table} AS FROM '{self.place('parquet', table)}/*.parquet'")

    def generate(self, rows):
        # Zipf 1.1, by inverting the continuous law.
        low, high = ACCOUNTS**-0.1, 0.557**-0.1
        account = f"round(pow({low}::DOUBLE + {high - low}::DOUBLE * {draw(1, 10**12)} * 1e-12, -10))::BIGINT"
        for file in range(FILES):
            self.write(
                "clicks",
                file,
                f"""
                SELECT 1767225600000 + {draw(0, 7 * 86_400_000)} AS ts, {account} AS account_id,
                    {draw(2, 50_000_000)} AS user_id,
                    concat('https://shop.example/c/', {draw(3, 1000)}, '/item/', {draw(4, 100_000)}) AS url,
                    200 + {draw(5, 199_800)} AS bytes, 1 + {draw(6, 4999)} AS duration_ms
                FROM range({rows * file // FILES}, {rows * (file + 1) // FILES}) AS t(i)""",
            )
        self.write(
            "billing",
            0,
            f"""
            SELECT i AS account_id, {pick(7, ["free", "pro", "team", "enterprise"])} AS plan,
                {pick(8, ["us-east", "us-west", "eu", "apac"])} AS region,
                ((1 + {draw(9, 9999)}) * 0.0001)::DECIMAL(8,4) AS rate
            FROM range(1, {ACCOUNTS + 1}) AS t(i)""",
        )

    def place(self, format, table):
        return self.folder / format / table

    def write(self, table, file, query):
        self.db.sql(f"CREATE OR REPLACE TABLE part AS {query}")
        for format, options in zip(FORMATS, ["HEADER false", "COMPRESSION snappy"], strict=True):
            self.place(format, table).mkdir(parents=True, exist_ok=True)
            self.db.sql(
                f"COPY part TO '{self.place(format, table)}/{file:03}.{format}' ({options})"
            )

    def check(self, name, files):
        """Fails unless these CSV files, which have no headers, hold exactly the query's rows."""
        self.db.sql(f"CREATE TABLE IF NOT EXISTS {name} AS {QUERIES[name]}")
        right = self.db.table(name)
        columns = {
            column: str(type) for column, type in zip(right.columns, right.types, strict=True)
        }
        got = f"FROM read_csv({[str(file) for file in files]}, auto_detect = false, header = false, columns = {columns})"
        odd = self.db.sql(
            f"({got} EXCEPT ALL FROM {name}) UNION ALL (FROM {name} EXCEPT ALL {got})"
        ).fetchone()
        if odd:
            raise SystemExit(
                f"WRONG ANSWER to {name} in {files[0].parent}: {odd} is missing or extra"
            )
