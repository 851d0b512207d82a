select *
from (select sum(revenue) as by_day from {{ ref('daily_revenue') }})
cross join (select sum(revenue) as by_account from {{ ref('account_totals') }})
where by_day is distinct from by_account
