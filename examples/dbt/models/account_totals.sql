{{ config(materialized='incremental', incremental_strategy='merge', unique_key='account_id') }}

select account_id, max(day) as last_day, sum(amount) as revenue
from {{ ref('invoices') }}
group by account_id
