-- Takes in late events, or with an early first day, backfills.
INSERT OVERWRITE events (day, id, customer, seen, cents, visit)
SELECT * FROM sessions WHERE day >= DATE $first AND day < DATE $day;
