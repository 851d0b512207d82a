"""Usage: scopes.py PORT > FILE

As record.py, for what a name means in each clause, and for columns that have no type yet.
"""

import sys

from record import record

TABLES = (
    "WITH orders (id, customer, cents) AS (VALUES (1, 10, 500), (2, 20, 720), (3, 10, 100),"
    " (4, 30, 790)), goals (customer, total) AS (VALUES (10, 900), (20, 3000))"
)
HIDING = "SELECT id, -cents AS cents FROM orders"
SUMS = "SELECT customer, -sum(cents) AS cents FROM orders GROUP BY customer"
BANDS = "SELECT cents / 100 AS cents, count(*) FROM orders GROUP BY"
NULLS = "SELECT id, NULL AS x FROM orders"

# Each gives two columns of numbers.
PAIRS = [
    f"{BANDS} cents / 100 HAVING cents / 100 >= 7",
    f"{BANDS} 1 HAVING count(*) > 1 OR orders.cents / 100 = 1 OR CENTS / 100 = 5",
    f"{BANDS} 1 HAVING cents / 100 IN (SELECT id FROM orders)",
    f"{BANDS} 1 HAVING any_match(ARRAY[5, 7], x -> x = cents / 100)",
    "SELECT id - (1 - customer), id + (1 - customer) FROM orders GROUP BY id, 1 - customer",
    "SELECT -(2 * id), -(-2 * id) FROM orders GROUP BY 2 * id, -2 * id",
    "SELECT 1 - id AS id, 0 FROM orders GROUP BY 1 - id HAVING 5 - (1 - id) > 6",
    *(
        f"SELECT * FROM goals WHERE {condition}"
        for condition in (
            "EXISTS (SELECT sum(cents) AS total FROM orders HAVING sum(cents) >= total)",
            "EXISTS (SELECT 1 FROM orders GROUP BY id HAVING max(cents) * 2 > goals.total)",
            "904 = (SELECT total + max(id) FROM orders)",
            "900 = (SELECT total + count(*) FROM orders WHERE id > total)",
        )
    ),
    *(
        f"{query} LIMIT 1"
        for query in (
            f"{HIDING} ORDER BY (SELECT cents)",
            f"{HIDING} ORDER BY (SELECT orders.cents)",
            f"{HIDING} ORDER BY (SELECT (SELECT cents + id))",
            f"{HIDING} ORDER BY (SELECT x FROM (SELECT cents AS x))",
            f"{HIDING} ORDER BY (WITH w AS (SELECT cents AS x) SELECT x FROM w)",
            f"{HIDING} ORDER BY (SELECT max(cents) FROM orders), id",
            f"{HIDING} ORDER BY (SELECT count(*) FROM goals WHERE total + cents > 150), id",
            f"{HIDING} ORDER BY EXISTS (SELECT 1 FROM goals WHERE total + cents = 180) DESC, id",
            f"{HIDING} ORDER BY rank() OVER (ORDER BY cents)",
            f"{HIDING} WINDOW w AS (ORDER BY cents) ORDER BY rank() OVER w",
            f"{HIDING} WINDOW w AS (ORDER BY (SELECT cents)) ORDER BY rank() OVER w",
            f"{HIDING} WINDOW w AS (ORDER BY cents), v AS (w) ORDER BY sum(cents) OVER v",
            f"{HIDING} WINDOW w AS (PARTITION BY cents > 600)"
            " ORDER BY rank() OVER (w ORDER BY cents), id",
            f"{SUMS} ORDER BY (SELECT cents)",
            f"{SUMS} WINDOW w AS (ORDER BY sum(cents)) ORDER BY rank() OVER w",
            "SELECT id, -cents AS debit FROM orders ORDER BY (SELECT debit)",
            "SELECT id, rank() OVER (ORDER BY -id) AS cents FROM orders ORDER BY (SELECT cents)",
            "SELECT id, (SELECT -cents) AS cents FROM orders ORDER BY (SELECT cents)",
        )
    ),
    "SELECT o.* FROM orders o JOIN goals USING (customer)",
    "SELECT customer, g.* FROM orders FULL JOIN goals g USING (customer)",
    "SELECT o.*, g.* FROM orders o JOIN goals g USING (customer) JOIN (VALUES 1) v (id) USING (id)",
    "SELECT h.* FROM orders JOIN goals g USING (customer) JOIN goals h ON g.total = h.total",
    *(
        f"SELECT id, strpos(json_format(CAST({value} AS JSON)), 'cents') FROM orders"
        for value in (
            "CAST(ROW(cents) AS ROW(Cents INTEGER))",
            'CAST(ROW(cents) AS ROW("Cents" INTEGER))',
            "TRY_CAST(ARRAY[ROW(ROW(cents))] AS ARRAY(ROW(A ROW(CENTS INTEGER))))",
            """CAST(JSON '{"Cents":1}' AS ROW(Cents INTEGER))""",
        )
    ),
    "SELECT id, CASE CAST(id / 10e0 AS REAL) WHEN 0.1 THEN 1 WHEN 0.7e0 THEN 2 END FROM orders",
    "SELECT id, CASE id + 9007199254740992 WHEN 9007199254740992 THEN 1 WHEN 1e0 THEN 2 END"
    " FROM orders",
    "SELECT a, a + coalesce(b, 0) FROM (VALUES (1, NULL), (2, NULL)) t (a, b)",
    "SELECT id, if((id IN (SELECT NULL)) IS NULL, 1, 0) FROM orders",
    "SELECT id, if(id NOT IN (SELECT NULL FROM goals WHERE total < 0), 1, 0) FROM orders",
    "SELECT id, cents FROM orders WHERE id NOT IN (SELECT DISTINCT NULL FROM goals)",
    "SELECT id, if((id > ALL (SELECT NULL)) IS NULL, 1, 0) FROM orders",
    "SELECT id, coalesce((SELECT NULL), cents) FROM orders",
    "SELECT id, coalesce(CASE WHEN id = 1 THEN NULL WHEN id = 2 THEN NULL END, 7) FROM orders",
    "SELECT id, cardinality(coalesce(xs, ARRAY[id])) FROM (SELECT id, ARRAY[] AS xs FROM orders)",
    "SELECT id, cardinality(xs) FROM orders LEFT JOIN (SELECT ARRAY[] AS xs) ON id = 1",
    "SELECT count(*), cardinality(xs) FROM (SELECT ARRAY[] AS xs FROM goals) GROUP BY ROLLUP (xs)",
    *(
        f"{nulls} UNION ALL SELECT * FROM goals"
        for nulls in (
            "SELECT customer, NULL FROM orders GROUP BY 1, 2",
            "SELECT DISTINCT customer, NULL FROM orders",
            f"{NULLS} UNION ALL {NULLS}",
            f"{NULLS} UNION {NULLS}",
            f"{NULLS} EXCEPT SELECT 1, NULL",
            f"({NULLS} ORDER BY cents LIMIT 2)",
            f"SELECT * FROM ({NULLS}) WHERE id > 1",
            f"SELECT id, max(x) FROM ({NULLS}) GROUP BY id",
            f"SELECT count(x), x FROM ({NULLS}) GROUP BY ROLLUP (x)",
            f"SELECT total, x FROM goals FULL JOIN ({NULLS}) ON id * 10 = customer OR x = 1",
            f"SELECT e, x FROM ({NULLS}), UNNEST(ARRAY[id, 9]) u (e)",
            f"SELECT rank() OVER (PARTITION BY x ORDER BY id), x FROM ({NULLS})",
        )
    ),
]


def main(port: int) -> None:
    record(port, [f"{TABLES} SELECT ARRAY[a, b] FROM ({q}) t (a, b) ORDER BY a, b" for q in PAIRS])


if __name__ == "__main__":
    main(int(sys.argv[1]))
