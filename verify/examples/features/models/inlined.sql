{{ config(materialized='ephemeral') }}
with found as (select * from {{ ref('growing') }}) select * from found
