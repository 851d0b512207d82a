-- Joins clickstream logs with billing records, and totals each account's traffic and cost by day.
-- For CSV files without a header, add OPTIONS (header false) after a location.

CREATE EXTERNAL TABLE clicks (
  ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms BIGINT
) LOCATION 'clicks/';

CREATE EXTERNAL TABLE billing (
  account_id BIGINT, plan VARCHAR, region VARCHAR, rate DECIMAL(8,4)
) LOCATION 'billing/';

SELECT account_id,
       ts / 86400000 AS day,
       count(*) AS clicks,
       sum(bytes) AS bytes,
       sum(bytes * rate) AS cost
FROM clicks JOIN billing USING (account_id)
GROUP BY account_id, day;
