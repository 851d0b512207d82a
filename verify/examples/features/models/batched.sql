{{ config(materialized='incremental', incremental_strategy='microbatch', event_time='at_zone',
          batch_size='year', begin='2026-01-01', lookback=2) }}
select id, at_zone from {{ ref('kinds') }}
