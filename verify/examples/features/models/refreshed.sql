{{ config(materialized='materialized_view') }}
select version, count(*) as n from {{ ref('two_keys') }} group by version
