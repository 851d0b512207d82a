{{ config(materialized='incremental', on_schema_change='sync_all_columns',
          properties={'partitioning': "ARRAY['m']", 'sorted_by': "ARRAY['n']"}) }}
select {% if var('run') == 1 %} 1 as n, 1 as m {% else %} '1' as n, bigint '1' as m {% endif %}
