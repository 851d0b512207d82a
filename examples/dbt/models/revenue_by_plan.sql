{{ config(materialized='table') }}

select plan, sum(amount) as revenue
from {{ ref('invoices') }}
group by plan
