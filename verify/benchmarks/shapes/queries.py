"""The shapes. Both engines run the same text, and each has only one right answer."""

TUNED = {
    "point-lookup": "SELECT * FROM clicks WHERE user_id = 123456",
    "sort-all": "SELECT * FROM clicks ORDER BY user_id, ts",
    "percentiles": """
        SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY latency) AS p50,
          percentile_cont(0.95) WITHIN GROUP (ORDER BY latency) AS p95
        FROM clicks GROUP BY region""",
    "top-n": "SELECT * FROM clicks ORDER BY amount DESC, ts LIMIT 100",
    "group-small": """
        SELECT region, device, count(*) AS clicks, sum(latency) AS waited, avg(amount) AS mean
        FROM clicks GROUP BY region, device""",
    "sessions": """
        SELECT user_id, count(*) AS clicks,
          sum(CASE WHEN earlier IS NULL OR ts > earlier + INTERVAL '30' MINUTE THEN 1 ELSE 0 END) AS visits
        FROM (SELECT user_id, ts, lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS earlier FROM clicks)
        GROUP BY user_id""",
    "distinct-by-region": """
        SELECT region, count(DISTINCT user_id) AS users, count(DISTINCT url) AS pages
        FROM clicks GROUP BY region""",
    "distinct-users": "SELECT count(DISTINCT user_id) AS users FROM clicks",
    "dedupe": """
        SELECT * FROM clicks QUALIFY row_number() OVER (PARTITION BY event_id ORDER BY ts DESC) = 1""",
    "group-user-phrase": """
        SELECT user_id, phrase, count(*) AS clicks FROM clicks GROUP BY user_id, phrase
        ORDER BY clicks DESC, user_id, phrase LIMIT 10""",
    "group-url": """
        SELECT url, count(*) AS clicks FROM clicks GROUP BY url ORDER BY clicks DESC, url LIMIT 10""",
    "like": "SELECT count(*) AS clicks FROM clicks WHERE url LIKE '%checkout/12%'",
    "regexp": """
        SELECT regexp_extract(url, '^https?://([^/]+)/', 1) AS host, count(*) AS clicks
        FROM clicks GROUP BY 1""",
    "json-to-parquet": "SELECT * FROM json_log",
    "csv-to-parquet": "SELECT * FROM csv_log",
}

# These check that gains carry over, so leave them out while you tune.
HELD_BACK = {
    "latest-of-each-user": """
        SELECT user_id, ts, url FROM clicks
        QUALIFY row_number() OVER (PARTITION BY user_id ORDER BY ts DESC, event_id) = 1""",
    "top-of-each-region": """
        SELECT * FROM (SELECT region, device, event_id, amount,
          rank() OVER (PARTITION BY region, device ORDER BY amount DESC) AS place FROM clicks)
        WHERE place <= 5""",
    "hourly-medians": """
        SELECT date_trunc('hour', ts) AS started, device, count(*) AS clicks, median(amount) AS middle,
          percentile_disc(0.99) WITHIN GROUP (ORDER BY latency) AS p99
        FROM clicks GROUP BY 1, 2""",
    "one-median": "SELECT median(amount) AS middle FROM clicks",
    "daily-audience": """
        SELECT CAST(ts AS DATE) AS dated, count(DISTINCT user_id) AS users,
          count(DISTINCT session_id) AS visits, count(DISTINCT phrase) AS phrases, avg(amount) AS mean
        FROM clicks GROUP BY 1""",
    "running-total": """
        SELECT device, count(*) AS clicks FROM (SELECT device,
          sum(latency) OVER (PARTITION BY session_id ORDER BY ts) AS waited FROM clicks)
        WHERE waited > 500000 GROUP BY device""",
    "next-device": """
        SELECT device, later, count(*) AS clicks FROM (SELECT device,
          lead(device) OVER (PARTITION BY user_id ORDER BY ts, event_id) AS later FROM clicks)
        GROUP BY device, later""",
    "one-partition": """
        SELECT device, sum(place) AS places, count(*) FILTER (WHERE url > earlier) AS rises
        FROM (SELECT device, url, row_number() OVER w AS place, lag(url) OVER w AS earlier
          FROM clicks WINDOW w AS (ORDER BY ts, event_id))
        GROUP BY device""",
}

# What a sort of everything is measured against.
YARDSTICKS = {"copy": "SELECT * FROM clicks"}

WARM_UP = "SELECT device, max(ts), max(latency) FROM clicks GROUP BY device"

ALL = TUNED | HELD_BACK | YARDSTICKS

# The columns that must also come in the same order.
ORDERED_BY = {
    "sort-all": "user_id, ts",
    "top-n": "amount, ts",
    "group-user-phrase": "user_id, phrase",
    "group-url": "url",
}
