{{ config(materialized='table', contract={'enforced': true}) }}
select id, name, price, seen, at_zone, array[id] as ids from {{ ref('kinds') }}
