{#
  Copy this file to the macros folder of each dbt project that uses Mayfly.

  dbt-trino makes several of its changes in two statements, and each statement commits by itself.
  These macros take the place of the adapter's, so that a run which fails, or is killed and
  repeated, loses and doubles no row. See docs/reference/dbt.md.
#}

{# The gateway refuses dbt's writes unless their session says that these macros are in use.
   dbt shows the outcome of only a model's main statement, but any may leave out bad records. #}
{% macro statement(name=none, fetch_result=false, auto_begin=true, language='sql') -%}
  {%- if execute -%}
    {%- set sql, name = caller(), name or 'mayfly_unnamed' -%}
    {%- do adapter.execute('set session mayfly.dbt_macros = true') -%}
    {%- call dbt.statement(name, fetch_result, auto_begin, language) %}{{ sql }}{% endcall -%}
    {#- A result can be loaded only once. -#}
    {%- set result = load_result(name) -%}
    {%- do store_result(name, response=result.response, agate_table=result.table) -%}
    {%- for warning in modules.re.findall('\\[warning: (.*?)\\]', result.response | string) -%}
      {%- do exceptions.warn(model.get('name') ~ ': ' ~ warning) -%}
    {%- endfor -%}
  {%- endif -%}
{%- endmacro %}


{# For a contract, the adapter commits an empty table and then inserts. A temporary table may
   have been left by a run that was killed. #}
{% macro trino__create_table_as(temporary, relation, sql, on_exists=none) -%}
  create {{ 'or replace' if temporary or on_exists == 'replace' }} table
    {{ 'if not exists' if on_exists == 'skip' }} {{ relation }}
  {%- if config.get('contract').enforced %}
    {{ get_assert_columns_equivalent(sql) }}
    {{ get_table_columns_and_constraints() }}
    {%- set sql = get_select_subquery(sql) %}
  {%- endif %}
    {{ comment(model.get('description')) }}
    {{ properties(temporary) }}
  as (
    {{ sql }}
  );
{%- endmacro %}


{# Only a table can replace a table. A view makes way once the table has been built beside it. #}
{% macro on_table_exists_logic(on_table_exists, existing, intermediate, backup, target) -%}
  {% if on_table_exists == 'replace' and existing is not none and not existing.is_table %}
    {% set on_table_exists = 'rename' %}
    {% set intermediate = make_intermediate_relation(target) %}
    {% set backup = make_backup_relation(target, existing.type) %}
    {% do drop_relation_if_exists(load_cached_relation(intermediate)) %}
    {% do drop_relation_if_exists(load_cached_relation(backup)) %}
  {% endif %}
  {% do dbt.on_table_exists_logic(on_table_exists, existing, intermediate, backup, target) %}
{%- endmacro %}


{# A table that is replaced keeps its grants, so dbt must look for those to revoke. #}
{% macro trino__copy_grants() %}
  {{ return(true) }}
{% endmacro %}

{% macro trino__get_show_grant_sql(relation) -%}
  select grantee, lower(privilege_type) as privilege_type
  from information_schema.table_privileges
  where {{ mayfly_is_named(relation) }}
{%- endmacro %}

{# Names are stored in lower case, whatever the model is called. #}
{% macro mayfly_is_named(relation) -%}
  table_schema = '{{ relation.schema | lower | replace("'", "''") }}'
  and table_name = '{{ relation.identifier | lower | replace("'", "''") }}'
{%- endmacro %}

{# The adapter quotes a user's name only when it grants. #}
{% macro trino__get_revoke_sql(relation, privilege, grantees) -%}
  revoke {{ privilege }} on {{ relation }} from {{ adapter.quote(grantees[0]) }}
{%- endmacro %}


{% macro trino__get_delete_insert_merge_sql(target, source, unique_key, columns, predicates) -%}
  {% if unique_key %}
    {% set keys = [unique_key] if unique_key is string else unique_key %}
    {{ mayfly_replace_rows(target, source, columns, keys, 'true', predicates) }}
  {% else %}
    {{ get_insert_into_sql(target, source, columns) }}
  {% endif %}
{%- endmacro %}

{% macro trino__get_incremental_microbatch_sql(arguments) -%}
  {% set period = ['true'] %}
  {% for edge, comparison in [('start', '>='), ('end', '<')] %}
    {% set time = model.config.get('__dbt_internal_microbatch_event_time_' ~ edge) %}
    {% if time %}
      {% do period.append(model.config.event_time ~ comparison ~ " timestamp '" ~ time ~ "'") %}
    {% endif %}
  {% endfor %}
  {{ mayfly_replace_rows(arguments.target_relation, arguments.temp_relation, arguments.dest_columns,
       [], period | join(' and '), arguments.get('incremental_predicates')) }}
{%- endmacro %}

{# Deletes the period's rows that have the source's keys and meet the predicates, and inserts the
   source's rows, in one commit. Unlike a plain INSERT, it conflicts with a killed run's that still
   goes on. The join has an equality even with no key, or it would compare every pair of rows. #}
{% macro mayfly_replace_rows(target, source, columns, keys, period, predicates) -%}
  merge into {{ target }}
  using (
    select *{% for column in columns %}, null as dbt_value_{{ loop.index }}{% endfor %}
    from (
      select distinct true as dbt_deletes
        {%- for key in keys %}, ({{ key }}) as dbt_key_{{ loop.index }}{% endfor %}
      {% if keys %} from {{ source }} {% endif %}
    ) as dbt_keys
    union all
    select null
      {%- for key in keys %}, null{% endfor %}
      {%- for column in columns %}, {{ adapter.quote(column.name) }}{% endfor %}
    from {{ source }}
  ) as dbt_changes
  on {{ period }} and dbt_deletes = ({{ period }})
    {%- for key in keys %} and ({{ key }}) = dbt_key_{{ loop.index }}{% endfor %}
  when matched {%- for predicate in predicates or [] %} and ({{ predicate }}){% endfor %} then delete
  when not matched and dbt_deletes is null then
    insert ({{ get_quoted_csv(columns | map(attribute='name')) }})
    values ({% for column in columns %}dbt_value_{{ loop.index }}{{ ', ' if not loop.last }}{% endfor %})
{%- endmacro %}


{# With a view, a snapshot's changes are found by the statement that applies them. Changes that
   were stored first would be applied again after a killed run's had committed. #}
{% macro build_snapshot_staging_table(strategy, sql, target) %}
  {% set staging = make_temp_relation(target).incorporate(type='view') %}
  {% do drop_relation_if_exists(load_cached_relation(staging)) %}
  {% call statement('build_snapshot_staging_relation') %}
    {{ create_view_as(staging, snapshot_staging_table(strategy, sql, target)) }}
  {% endcall %}
  {{ return(staging) }}
{% endmacro %}

{# The time at which a row was found deleted. A snapshot whose updated_at is a date holds only days. #}
{% macro trino__snapshot_get_time() %}
  {%- set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
  {%- set columns = adapter.get_columns_in_relation(this) if execute and config.get('updated_at') else [] %}
  {%- set dates = columns | selectattr('dtype', 'equalto', 'date') | map(attribute='name') %}
  {{- 'current_date' if names.dbt_valid_from | lower in dates else current_timestamp() -}}
{% endmacro %}


{# The adapter drops a seed's table and inserts its rows in batches. These load a table beside it,
   which then replaces it. That one's name is new, so no insert of a killed run reaches it. #}
{% macro trino__create_csv_table(model, rows) %}{% endmacro %}

{% macro trino__reset_csv_table(model, full_refresh, old, rows) %}{% endmacro %}

{% macro trino__load_csv_rows(model, csv) %}
  {% set prefix = this.identifier | lower ~ '__dbt_seed_' %}
  {% for left in run_query('show tables from ' ~ this.without_identifier()) if left[0].startswith(prefix) %}
    {% do adapter.drop_relation(this.incorporate(path={'identifier': left[0]}, type='table')) %}
  {% endfor %}
  {% set staging = this.incorporate(path={'identifier': prefix ~ invocation_id[:8]}, type='table') %}
  {% set types = [] %}
  {% call statement('create_seed') %}
    create table {{ staging }} (
    {%- for name in csv.column_names %}
      {%- do types.append(model.config.get('column_types', {}).get(name, adapter.convert_type(csv, loop.index0))) %}
      {{ adapter.quote_seed_column(name | string, model.config.get('quote_columns')) }} {{ types[-1] }}
      {{- ',' if not loop.last }}
    {%- endfor %})
  {% endcall %}
  {% for batch in csv.rows | batch(get_batch_size()) %}
    {% set bindings, rows = [], [] %}
    {% for row in batch %}
      {% set values = [] %}
      {% for mark, value in create_bindings(row, types) %}
        {% do values.append(mark or value) %}
        {% do bindings.append(value) if mark %}
      {% endfor %}
      {% do rows.append('(' ~ values | join(', ') ~ ')') %}
    {% endfor %}
    {% do adapter.add_query('insert into ' ~ staging ~ ' values ' ~ rows | join(', '),
                            bindings=bindings, abridge_sql_log=true) %}
  {% endfor %}
  {% set sql %} create or replace table {{ this }} {{ properties() }} as select * from {{ staging }} {% endset %}
  {% do run_query(sql) %}
  {% do adapter.drop_relation(staging) %}
  {{ return(sql) }}
{% endmacro %}


{# The adapter changes a type in four commits, and a killed run's DROP COLUMN may come after the next
   run. A type that can't be widened in place replaces the table. Naming all its columns makes that
   fail if it has gained one meanwhile. #}
{% macro trino__alter_column_type(relation, name, type) %}
  {% set columns = run_query(
    'select column_name, data_type, is_nullable, "comment" from information_schema.columns where '
    ~ mayfly_is_named(relation) ~ ' order by ordinal_position').rows %}
  {% set old = (columns | selectattr(0, 'equalto', name) | first)[1] %}
  {% call statement('alter_column_type') %}
    {%- if mayfly_widens(old, mayfly_stored_type(type)) %}
      alter table {{ relation }} alter column {{ adapter.quote(name) }} set data type {{ type }}
    {%- else %}
      {%- set names, values = [], [] %}
      create or replace table {{ relation }} (
      {%- for column, stored, nullable, remark in columns %}
        {%- do names.append(adapter.quote(column)) %}
        {%- do values.append('cast(' ~ names[-1] ~ ' as ' ~ type ~ ')' if column == name else names[-1]) %}
        {{ names[-1] }} {{ type if column == name else stored }} {{ 'not null' if nullable == 'NO' }}
        {{ comment(remark) }}{{ ',' if not loop.last }}
      {%- endfor %})
      {{ comment(model.get('description')) }} {{ properties() }}
      as select {{ values | join(', ') }} from (select * from {{ relation }}) as dbt_old ({{ names | join(', ') }})
    {%- endif %}
  {% endcall %}
{% endmacro %}

{% macro mayfly_widens(old, new) %}
  {% set decimals = modules.re.fullmatch('decimal\\((\\d+), ?(\\d+)\\) decimal\\((\\d+), ?\\2\\)', old ~ ' ' ~ new) %}
  {{ return(decimals[1] | int < decimals[3] | int if decimals else (old, new) == ('integer', 'bigint')) }}
{% endmacro %}

{# A run without these macros that was killed during a change of type may have left only the column's
   copy, which dbt would drop as a stray column. #}
{% macro trino__check_for_schema_changes(source, target) %}
  {% set names = adapter.get_columns_in_relation(target) | map(attribute='name') | list %}
  {% for copy in names if copy.endswith('__dbt_alter') %}
    {% set name = copy.removesuffix('__dbt_alter') %}
    {% call statement('finish_change_of_type') %}
      alter table {{ target }}
      {% if name in names %} drop column {{ adapter.quote(copy) }}
      {% else %} rename column {{ adapter.quote(copy) }} to {{ adapter.quote(name) }}
      {% endif %}
    {% endcall %}
  {% endfor %}
  {{ return(dbt.default__check_for_schema_changes(source, target)) }}
{% endmacro %}

{# A type has changed only if a table would store it as another. #}
{% macro trino__diff_column_data_types(source_columns, target_columns) %}
  {% set changes = [] %}
  {% for change in dbt.default__diff_column_data_types(source_columns, target_columns) %}
    {% set old = target_columns | selectattr('name', 'equalto', change.column_name) | first %}
    {% if mayfly_stored_type(change.new_type) != mayfly_stored_type(old.data_type) %}
      {% do changes.append(change) %}
    {% endif %}
  {% endfor %}
  {{ return(changes) }}
{% endmacro %}

{% macro mayfly_stored_type(type) %}
  {% set widened = modules.re.sub('\\b(tiny|small)int\\b', 'integer', type | lower) %}
  {{ return(modules.re.sub('\\b(time|timestamp)\\(\\d\\)', '\\1(6)', widened)) }}
{% endmacro %}
