-- The tables that the example starts from. The Airflow DAG copies each day of landing to orders.
CREATE TABLE shop.accounts AS
SELECT * FROM (VALUES
  (1, 'basic', TIMESTAMP '2026-01-01 00:00:00'),
  (2, 'team', TIMESTAMP '2026-01-01 00:00:00')
) AS accounts (account_id, plan, updated_at);

CREATE TABLE shop.landing (order_id BIGINT, day DATE, account_id INTEGER, units INTEGER);
INSERT INTO shop.landing VALUES
  (1, DATE '2026-01-01', 1, 10),
  (2, DATE '2026-01-01', 2, 20),
  (3, DATE '2026-01-02', 1, 30),
  (4, DATE '2026-01-02', 1, 40);

CREATE TABLE shop.orders WITH (partitioning = ARRAY['day']) AS
SELECT * FROM shop.landing WHERE day = DATE '2026-01-01';
