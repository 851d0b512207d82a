INSERT INTO events (day, id, customer, seen, cents, visit) SELECT * FROM sessions WHERE day = DATE $day;
