CREATE EXTERNAL TABLE shop.raw (id BIGINT, customer BIGINT, seen TIMESTAMP, cents BIGINT, landed DATE)
LOCATION 'raw/';
CREATE TABLE events (day DATE, id BIGINT, customer BIGINT, seen TIMESTAMP, cents BIGINT, visit BIGINT)
WITH (partitioning = ARRAY['day']);
CREATE TABLE customers (id BIGINT, tier BIGINT, since DATE, ended DATE);
CREATE TABLE forgotten (id BIGINT);
CREATE TABLE week_by_tier (day DATE, tier BIGINT, cents BIGINT);
CREATE TABLE week_total (day DATE, cents BIGINT);

-- Each event once, and numbered by visit. A pause of half an hour starts another.
CREATE VIEW sessions AS
SELECT day, id, customer, seen, cents,
  CAST(sum(CASE WHEN seen <= earlier + INTERVAL '30' MINUTE THEN 0 ELSE 1 END)
    OVER (PARTITION BY day, customer ORDER BY seen, id) AS BIGINT) AS visit
FROM (
  SELECT *, lag(seen) OVER (PARTITION BY day, customer ORDER BY seen, id) AS earlier
  FROM (
    SELECT DISTINCT CAST(seen AS DATE) AS day, id, customer, seen, cents
    FROM raw WHERE customer NOT IN (SELECT id FROM forgotten)));
