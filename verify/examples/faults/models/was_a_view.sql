{{ config(materialized='view' if var('run') == 1 else 'table') }}
select 1 as n
