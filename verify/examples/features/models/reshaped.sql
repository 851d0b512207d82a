{{ config(materialized='incremental', incremental_strategy='merge', unique_key=['id', 'day'],
          on_schema_change='sync_all_columns', incremental_predicates=['DBT_INTERNAL_DEST.id > 0']) }}
select id, day,
{% if var('run') == 1 %} version, 1 as dropped {% else %} cast(version as bigint) as version, label {% endif %}
from {{ ref('growing') }}
