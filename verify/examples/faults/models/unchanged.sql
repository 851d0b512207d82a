{{ config(materialized='incremental', on_schema_change='fail', incremental_strategy='delete+insert',
          unique_key='small, seen', incremental_predicates=['small > 0']) }}
select smallint '1' as small, timestamp '2026-01-01 10:00:00' as seen, current_timestamp as built,
  array[time '10:00'] as times, cast(row(1, 'a') as row(n tinyint, s varchar)) as pair,
  map(array['a'], array[1.5]) as prices, x'00' as bytes
