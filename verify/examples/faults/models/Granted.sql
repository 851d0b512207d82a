{{ config(materialized='table', grants={'select': ['bo', 'di-e', 'public'] if var('run') == 1 else ['cy']}) }}
select 1 as n
