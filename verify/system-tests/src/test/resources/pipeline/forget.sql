BEGIN;
DELETE FROM events WHERE customer = CAST($customer AS BIGINT);
DELETE FROM customers WHERE id = CAST($customer AS BIGINT);
INSERT INTO forgotten VALUES (CAST($customer AS BIGINT));
COMMIT;
