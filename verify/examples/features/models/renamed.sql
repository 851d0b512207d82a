{{ config(materialized='table', grants={'select': ['bo']}, file_format='parquet') }}
select *, current_timestamp as built_at from {{ ref('inlined') }} order by id
