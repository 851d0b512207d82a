-- A customer whose tier changes gets a new row, and the old one is ended.
MERGE INTO customers c USING (
  WITH today AS (SELECT customer AS id, max(cents) % 3 AS tier FROM events WHERE day = DATE $day GROUP BY 1)
  SELECT id AS old_id, id, tier FROM today
  UNION ALL
  SELECT NULL, t.id, t.tier FROM today t JOIN customers o ON t.id = o.id WHERE o.ended IS NULL AND o.tier <> t.tier
) s ON c.id = s.old_id AND c.ended IS NULL
WHEN MATCHED AND c.tier <> s.tier THEN UPDATE SET ended = DATE $day
WHEN NOT MATCHED THEN INSERT (id, tier, since) VALUES (s.id, s.tier, DATE $day);
