-- Each run loses a row, changes one and adds one.
select id, day, {{ var('run') }} as version, 'run {{ var("run") }}' as label
from {{ ref('kinds') }}
where id between {{ var('run') }} and {{ var('run') }} + 1 -- a comment at the end
