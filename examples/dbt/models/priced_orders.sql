{{ config(materialized='view') }}

select order_id, day, account_id, plan, units * rate as amount
from {{ source('shop', 'orders') }}
join {{ source('shop', 'accounts') }} using (account_id)
join {{ ref('plans') }} using (plan)
