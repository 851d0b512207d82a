{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='n',
          incremental_predicates=['n <= (select count(*) from shop.texts)']) }}
select n, {{ var('run') }} as run from (values 1, 2) as t (n)
