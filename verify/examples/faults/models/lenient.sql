{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='n') }}
select n from {{ target.schema }}.unclean
