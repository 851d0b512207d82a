-- Everyday queries on a clickstream and its billing, one to a line, for everyday.py.
-- A model wrote them without seeing Mayfly's code or its lists of functions, and before running any.
SELECT date(ts) AS day, count(DISTINCT user_id) AS dau FROM events GROUP BY 1 ORDER BY 1
SELECT date_trunc('week', ts) AS week, count(*), count(DISTINCT user_id) FROM events GROUP BY 1 ORDER BY 1
SELECT date_format(ts, '%Y-%m') AS month, name, count(*) FROM events GROUP BY 1, 2
SELECT name, count(*) FROM events WHERE dt BETWEEN '2024-03-01' AND '2024-03-15' GROUP BY name
SELECT count(*) FROM events WHERE date_parse(dt, '%Y-%m-%d') >= date_add('day', -14, DATE '2024-04-01')
SELECT count(*) FROM events WHERE from_iso8601_date(dt) < current_date - INTERVAL '30' DAY
SELECT device.os, device.browser, count(*) FROM events WHERE device.mobile GROUP BY 1, 2
SELECT geo.country, round(100.0 * count(*) / sum(count(*)) OVER (), 2) AS pct FROM events GROUP BY 1
SELECT count(DISTINCT CASE WHEN name = 'view' THEN user_id END), count(DISTINCT CASE WHEN name = 'cart' THEN user_id END), count(DISTINCT CASE WHEN name = 'purchase' THEN user_id END) FROM events
WITH f AS (SELECT user_id, min(ts) FILTER (WHERE name = 'view') v, min(ts) FILTER (WHERE name = 'cart') c, min(ts) FILTER (WHERE name = 'purchase') p FROM events GROUP BY 1) SELECT count(v), count_if(c > v), count_if(p > c AND c > v) FROM f
SELECT count(DISTINCT v.user_id), count(DISTINCT p.user_id) FROM events v LEFT JOIN events p ON p.user_id = v.user_id AND p.name = 'purchase' AND p.ts BETWEEN v.ts AND v.ts + INTERVAL '1' HOUR WHERE v.name = 'view'
WITH g AS (SELECT *, if(date_diff('minute', lag(ts) OVER (PARTITION BY user_id ORDER BY ts, id), ts) <= 30, 0, 1) AS fresh FROM events) SELECT id, concat(cast(user_id AS varchar), '-', cast(sum(fresh) OVER (PARTITION BY user_id ORDER BY ts, id) AS varchar)) FROM g
SELECT session_id, date_diff('second', min(ts), max(ts)), min_by(url, ts), max_by(url, ts) FROM events GROUP BY 1
SELECT avg(CASE WHEN n = 1 THEN 1.0 ELSE 0.0 END), cast(count_if(n = 1) AS double) / count(*) FROM (SELECT session_id, count(*) n FROM events GROUP BY 1)
SELECT path, count(*) c FROM (SELECT array_join(array_agg(name ORDER BY ts), ' > ') path FROM events GROUP BY session_id) GROUP BY 1 ORDER BY c DESC, path LIMIT 10
SELECT name, next_name, count(*) FROM (SELECT name, lead(name, 1, 'exit') OVER (PARTITION BY session_id ORDER BY ts) next_name FROM events) GROUP BY 1, 2
WITH c AS (SELECT user_id, date_trunc('week', min(date(ts))) cohort FROM events GROUP BY 1) SELECT cohort, date_diff('week', cohort, date(ts)) w, count(DISTINCT user_id) FROM events JOIN c USING (user_id) GROUP BY 1, 2 ORDER BY 1, 2
WITH a AS (SELECT DISTINCT user_id, cast(ts AS date) d FROM events) SELECT a.d, count(b.user_id) * 1.0 / count(*) FROM a LEFT JOIN a b ON a.user_id = b.user_id AND b.d = a.d + INTERVAL '7' DAY GROUP BY 1
SELECT d, count(e.id) FROM UNNEST(sequence(DATE '2024-02-15', DATE '2024-03-15', INTERVAL '1' DAY)) t(d) LEFT JOIN events e ON date(e.ts) = d GROUP BY 1 ORDER BY 1
WITH days AS (SELECT DISTINCT date(ts) d FROM events) SELECT d, count(DISTINCT user_id) FROM days JOIN events ON date(ts) BETWEEN date_add('day', -6, d) AND d GROUP BY d
SELECT dt, avg(count(*)) OVER (ORDER BY dt ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) FROM events GROUP BY dt
WITH d AS (SELECT DISTINCT user_id, date(ts) d FROM events), g AS (SELECT user_id, date_add('day', -row_number() OVER (PARTITION BY user_id ORDER BY d), d) k FROM d) SELECT user_id, max(n) FROM (SELECT user_id, k, count(*) n FROM g GROUP BY 1, 2) GROUP BY 1
SELECT tag, count(*) FROM events CROSS JOIN UNNEST(tags) AS t(tag) GROUP BY 1
SELECT sku, sum(qty * price) FROM events CROSS JOIN UNNEST(items) AS t(sku, qty, price) WHERE name = 'purchase' GROUP BY 1
SELECT e.id, i.sku, i.qty FROM events e, UNNEST(e.items) i WHERE i.price > 50
SELECT id, tag, pos FROM events CROSS JOIN UNNEST(tags) WITH ORDINALITY t(tag, pos) WHERE pos <= 2
SELECT coalesce(tag, '(none)'), count(*) FROM events LEFT JOIN UNNEST(tags) t(tag) ON TRUE GROUP BY 1
SELECT k, count(DISTINCT v), count(*) FROM events CROSS JOIN UNNEST(props) t(k, v) GROUP BY k
SELECT element_at(props, 'variant') v, count_if(name = 'purchase') * 1e0 / nullif(count(*), 0) FROM events GROUP BY 1
SELECT props['lang'], count(*) FROM events WHERE contains(map_keys(props), 'variant') GROUP BY 1
SELECT id, map_filter(props, (k, v) -> k <> 'lang'), cardinality(props) FROM events
SELECT user_id, map_agg(name, n) FROM (SELECT user_id, name, count(*) n FROM events GROUP BY 1, 2) GROUP BY 1
SELECT geo.country, histogram(name) FROM events GROUP BY 1
SELECT id, reduce(items, 0e0, (s, x) -> s + x.qty * x.price, s -> s) FROM events WHERE cardinality(items) > 0
SELECT id, transform(filter(items, x -> x.qty > 1), x -> upper(x.sku)) FROM events
SELECT count(*) FROM events WHERE any_match(items, x -> x.sku LIKE 'A%') OR arrays_overlap(tags, ARRAY['promo', 'sale'])
SELECT user_id, array_sort(array_distinct(flatten(array_agg(tags)))) FROM events GROUP BY 1
SELECT user_id, slice(array_agg(name ORDER BY ts DESC), 1, 3), array_agg(DISTINCT device.os ORDER BY device.os) FROM events GROUP BY 1
SELECT json_extract_scalar(payload, '$.campaign.source') s, count(*) FROM events GROUP BY 1
SELECT name, avg(cast(json_extract_scalar(payload, '$.scroll') AS integer)) FROM events GROUP BY 1
SELECT x, count(*) FROM events CROSS JOIN UNNEST(cast(json_extract(payload, '$.experiments') AS array(varchar))) t(x) GROUP BY 1
SELECT id, json_array_length(json_extract(payload, '$.experiments')), json_extract_scalar(payload, '$.experiments[0]'), json_size(payload, '$.campaign') FROM events
SELECT k, count(*) FROM events CROSS JOIN UNNEST(map_keys(cast(json_parse(payload) AS map(varchar, json)))) t(k) GROUP BY 1
SELECT id, json_format(cast(props AS json)), json_format(cast(tags AS json)) FROM events
SELECT c.source, sum(c.cost) FROM (SELECT cast(json_extract(payload, '$.campaign') AS row(source varchar, cost double)) c FROM events) GROUP BY 1
SELECT json_value(payload, 'lax $.campaign.source'), count(*) FROM events GROUP BY 1
SELECT url_extract_path(url), count(*) c FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20
SELECT url_extract_parameter(url, 'utm_source'), url_extract_host(referrer), count(*) FROM events GROUP BY 1, 2
SELECT lower(trim(url_decode(regexp_extract(url, '[?&]q=([^&]+)', 1)))), count(*) FROM events GROUP BY 1
SELECT split_part(url_extract_path(url), '/', 2), regexp_replace(url_extract_path(url), '\d+', ':id'), count(*) FROM events GROUP BY 1, 2
SELECT CASE WHEN regexp_like(referrer, '(?i)google|bing') THEN 'search' WHEN referrer IS NULL OR referrer = '' THEN 'direct' ELSE 'other' END, count(*) FROM events GROUP BY 1
SELECT id, split_to_map(url_extract_query(url), '&', '=') FROM events WHERE strpos(url, '?') > 0
SELECT hour(ts AT TIME ZONE 'America/New_York'), count(*) FROM events GROUP BY 1
SELECT date(at_timezone(with_timezone(e.ts, 'UTC'), u.zone)), count(*) FROM events e JOIN users u ON u.user_id = e.user_id GROUP BY 1
SELECT date_trunc('day', ts AT TIME ZONE 'Europe/Berlin'), count(*) FROM events GROUP BY 1
SELECT id, from_unixtime(epoch_ms / 1000), to_iso8601(ts), to_unixtime(ts) FROM events
SELECT id, date_diff('millisecond', ts, from_iso8601_timestamp(json_extract_scalar(payload, '$.sent'))) FROM events
SELECT day_of_week(ts), format_datetime(ts, 'EEEE'), extract(HOUR FROM ts), count(*) FROM events GROUP BY 1, 2, 3
SELECT from_unixtime(floor(to_unixtime(ts) / 900) * 900), count(*) FROM events GROUP BY 1
SELECT name, approx_percentile(load_ms, 0.5), approx_percentile(load_ms, 0.95) FROM events GROUP BY 1
SELECT device.os, approx_percentile(load_ms, ARRAY[0.5, 0.9, 0.99]) FROM events GROUP BY 1
SELECT geo.country, approx_distinct(user_id) FROM events GROUP BY 1
SELECT width_bucket(load_ms, 0, 3000, 10), count(*), round(stddev(load_ms), 1) FROM events GROUP BY 1
SELECT id FROM (SELECT id, (load_ms - avg(load_ms) OVER w) / stddev_pop(load_ms) OVER w z FROM events WINDOW w AS (PARTITION BY name)) WHERE abs(z) > 1.5
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY user_id ORDER BY ts DESC) rn FROM events) WHERE rn = 1
SELECT id, last_value(url_extract_parameter(url, 'utm_source')) IGNORE NULLS OVER (PARTITION BY user_id ORDER BY ts) FROM events
SELECT to_hex(md5(to_utf8(lower(email)))), abs(from_big_endian_64(xxhash64(to_utf8(email)))) % 100 FROM users
SELECT substr(email, position('@' IN email) + 1), count(*), max(length(email)) FROM users GROUP BY 1
SELECT sum(try_cast(element_at(props, 'value') AS double)), count(try(cast(props['value'] AS integer))) FROM events
SELECT user_id FROM events WHERE name = 'cart' EXCEPT SELECT user_id FROM events WHERE name = 'purchase'
SELECT email FROM users u WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.user_id = u.user_id AND e.ts > TIMESTAMP '2024-03-25 00:00:00')
SELECT user_id, (SELECT max(issued) FROM invoices i WHERE i.user_id = u.user_id) FROM users u
SELECT date_trunc('month', issued), sum(amount), avg(amount), sum(amount) / count(DISTINCT user_id) FROM invoices WHERE status = 'paid' GROUP BY 1
WITH m AS (SELECT date_trunc('month', issued) m, sum(amount) r FROM invoices GROUP BY 1) SELECT m, round((r - lag(r) OVER (ORDER BY m)) * 100 / lag(r) OVER (ORDER BY m), 1) FROM m
SELECT id, sum(amount) OVER (PARTITION BY user_id, year(issued) ORDER BY issued) FROM invoices
SELECT id, sum(amount) OVER (PARTITION BY user_id ORDER BY issued RANGE BETWEEN INTERVAL '30' DAY PRECEDING AND CURRENT ROW) FROM invoices
SELECT plan, currency, grouping(plan, currency), sum(amount) FROM invoices JOIN users USING (user_id) GROUP BY ROLLUP (plan, currency)
SELECT user_id, sum(if(quarter(issued) = 1, amount, 0)) q1, sum(if(quarter(issued) = 2, amount, 0)) q2, coalesce(sum(amount) FILTER (WHERE status = 'refunded'), 0) FROM invoices GROUP BY 1
SELECT id, k, v FROM invoices CROSS JOIN UNNEST(ARRAY['net', 'tax'], ARRAY[amount, amount * tax_rate]) t(k, v)
SELECT CASE WHEN date_diff('day', issued, DATE '2024-06-30') <= 30 THEN '0-30' WHEN date_diff('day', issued, DATE '2024-06-30') <= 90 THEN '31-90' ELSE '90+' END, sum(amount) FROM invoices WHERE paid_at IS NULL GROUP BY 1
SELECT cast(sum(amount * rate) AS decimal(18, 2)) FROM invoices i JOIN (VALUES ('USD', 1.0), ('EUR', 1.0845), ('GBP', 1.27)) r(currency, rate) ON i.currency = r.currency
SELECT user_id, ntile(4) OVER (ORDER BY sum(amount) DESC, user_id), percent_rank() OVER (ORDER BY count(*)), dense_rank() OVER (ORDER BY max(issued) DESC) FROM invoices GROUP BY 1
WITH m AS (SELECT user_id, date_trunc('month', issued) m, sum(amount) r FROM invoices GROUP BY 1, 2) SELECT coalesce(a.m, b.m + INTERVAL '1' MONTH), sum(CASE WHEN b.r IS NULL THEN a.r END), sum(CASE WHEN a.r IS NULL THEN -b.r END), sum(greatest(a.r - b.r, 0)) FROM m a FULL OUTER JOIN m b ON a.user_id = b.user_id AND a.m = b.m + INTERVAL '1' MONTH GROUP BY 1
SELECT id, round(amount * (day(last_day_of_month(issued)) - day(issued) + 1) / day(last_day_of_month(issued)), 2) FROM invoices
SELECT date_add('month', n, date_trunc('month', issued)), sum(amount / months) FROM invoices CROSS JOIN UNNEST(sequence(0, months - 1)) t(n) GROUP BY 1
SELECT 'INV-' || lpad(cast(id AS varchar), 6, '0'), format('%s %,.2f', currency, amount) FROM invoices
SELECT user_id, listagg(status, ',') WITHIN GROUP (ORDER BY issued, id), bool_or(status = 'open') FROM invoices GROUP BY 1 HAVING count(*) > 2
SELECT id FROM invoices i WHERE amount > (SELECT 1.5 * avg(amount) FROM invoices j WHERE j.user_id = i.user_id)
SELECT currency, max_by(id, amount, 3), max(amount, 3) FROM invoices GROUP BY 1
SELECT corr(n, r), regr_slope(r, n) FROM (SELECT user_id, count(*) n FROM events GROUP BY 1) a JOIN (SELECT user_id, cast(sum(amount) AS double) r FROM invoices GROUP BY 1) b ON a.user_id = b.user_id
SELECT id, paid_at - cast(issued AS timestamp) AS waited FROM invoices WHERE paid_at IS NOT NULL
SELECT year_of_week(issued), week(issued), status, count(*) FROM invoices WHERE user_id IN (SELECT user_id FROM users WHERE plan <> 'free') GROUP BY 1, 2, 3
SELECT status, currency, count(DISTINCT user_id) FROM invoices GROUP BY CUBE (status, currency)
SELECT id FROM (SELECT id, status, lag(status) OVER (PARTITION BY user_id ORDER BY issued, id) was FROM invoices) WHERE status IS DISTINCT FROM was
SELECT id, amount FROM invoices ORDER BY amount DESC, id OFFSET 10 LIMIT 10
SELECT u.user_id, l.amount FROM users u CROSS JOIN LATERAL (SELECT amount FROM invoices i WHERE i.user_id = u.user_id ORDER BY issued DESC, id LIMIT 1) l
SELECT a.sku, b.sku, count(*) FROM events CROSS JOIN UNNEST(items) a(sku, qty, price) CROSS JOIN UNNEST(items) b(sku, qty, price) WHERE a.sku < b.sku GROUP BY 1, 2
SELECT g, count(*) FROM (SELECT array_agg(name ORDER BY ts) a FROM events GROUP BY session_id) CROSS JOIN UNNEST(ngrams(a, 2)) t(g) GROUP BY 1
SELECT session_id, array_agg(cast(row(name, load_ms) AS row(name varchar, ms integer)) ORDER BY ts), arbitrary(user_id) FROM events GROUP BY 1
SELECT element_at(split(url_extract_path(url), '/'), -1), concat_ws('/', geo.country, geo.city), count(*) FROM events WHERE lower(device.browser) NOT LIKE '%bot%' GROUP BY 1, 2
