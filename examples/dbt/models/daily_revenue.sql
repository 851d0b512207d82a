{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='day') }}

select day, count(*) as orders, sum(amount) as revenue
from {{ ref('invoices') }}
{% if is_incremental() %}
where day > (select coalesce(max(day) - interval '3' day, date '1970-01-01') from {{ this }})
{% endif %}
group by day
