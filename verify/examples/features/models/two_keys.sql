{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key=['id', 'day'],
          grants={'select': ['bo'] if var('run') == 1 else []}) }}
select * from {{ ref('growing') }}
