{% set first, last = "timestamp '2025-12-31 23:59:59'", "timestamp '2026-01-08 00:00:01'" %}
{% set cases = [
  (dbt.datediff(first, last, 'quarter'), 1),
  (dbt.datediff(first, last, 'week'), 1),
  (dbt.datediff(first, last, 'day'), 8),
  (dbt.datediff(first, last, 'second'), 604802),
  (dbt.datediff(first, last, 'millisecond'), 604802000),
  (dbt.dateadd('second', 1, first), "timestamp '2026-01-01 00:00:00'"),
  (dbt.last_day(last, 'month'), "date '2026-01-31'"),
  (dbt.hash("'a'"), "'0cc175b9c0f1b6a831c399e269772661'"),
  (dbt.right("'abc'", 2), "'bc'"),
  (dbt.split_part("'a-b-c'", "'-'", -1), "'c'"),
  (dbt.position("'b'", "'abc'"), 2),
  (dbt.safe_cast("'x'", dbt.type_int()), 'null'),
  (dbt.array_append(dbt.array_construct([1]), 2), 'array[1, 2]'),
  (dbt.listagg('letter', "'+'", 'order by letter', 2), "'a'"),
] %}
{% for value, expected in cases %}
select {{ loop.index }} as wrong
from (select {{ value }} as found from (values 'a') as letters (letter))
where found is distinct from {{ expected }}
{{ 'union all' if not loop.last }}
{% endfor %}
