{{ config(materialized='view', event_time='seen') }}
-- It takes some seconds, so that a killed run's statement outlasts the start of the next run.
select id, seen, label, max(xxhash64(to_utf8(cast(id + a * b as varchar)))) as work
from shop.events, unnest(sequence(1, size)) as x (a), unnest(sequence(1, size)) as y (b)
group by id, seen, label
