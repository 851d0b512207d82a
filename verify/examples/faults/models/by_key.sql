{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='seen') }}
select * from {{ ref('slow') }}
