{{ config(materialized='incremental', incremental_strategy='append',
          properties={'partitioning': "ARRAY['day']"}) }}

select * from {{ ref('priced_orders') }}
{% if is_incremental() %}
where order_id not in (select order_id from {{ this }})
{% endif %}
