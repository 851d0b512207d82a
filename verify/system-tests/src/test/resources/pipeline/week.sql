BEGIN;
INSERT INTO week_by_tier
SELECT DATE $day, tier, sum(cents) FROM events e JOIN customers c
  ON e.customer = c.id AND e.day >= c.since AND (c.ended IS NULL OR e.day < c.ended)
WHERE day > DATE $day - INTERVAL '7' DAY GROUP BY tier;
INSERT INTO week_total SELECT DATE $day, sum(cents) FROM events WHERE day > DATE $day - INTERVAL '7' DAY;
COMMIT;
