# How long a job waited, and when storage is down

A job that queued for 3 min 50 s of its 4 min 17 s looked merely slow. While storage was down a job read
"running" with no reason, and a past job's page blamed the schedulers. The options were weighed by
reasoning; none was timed.

## Waits

| Option | Why not |
|---|---|
| Gaps in the timeline | They give the time but not the cause, and need storage to be read |
| A count in the leader's memory | A night's answer would go with its leader |
| A record whenever a wait starts or ends | A new kind of record, for something that is only shown |

The leader looks at each job four times a second, and adds its waits to the record that already bills
idle workers. It logs them when a wait ends, and otherwise every 2 s, so 400 queued jobs cost 200 records
a second. Time with no leader is not counted, and neither is time on fewer slots than the job could use.

## Storage

Nobody reported an outage because everybody was patient: workers and the leader both try for 90 s
before they fail. Less patience would fail work that an outage need only delay. So the leader goes by
silence instead. A listing of the markers is always quick, and one that is 1.5 s old counts as an outage.
That changes reports alone. But on a store that always takes 2 s, the notice would come and go all night,
and the time would be counted as every job's wait. A fixed 15 s would make every real outage that late. So
the leader allows three times the slowest listing of the last ten minutes, between 1.5 and 15 s. The first
slow listing still raises the notice, which therefore says "down or very slow".

A request for a status already starts such a listing, and waits 2 s for it, so the first answer knows.
With nobody asking, the leader lists every 5 s while a job runs, or the night's outages would not be in
the morning's totals. That listing is not judged for lost history, which keeps reports out of the
safety rules.

The page took the silence of a read of a stored timeline for the scheduler's own. That read now has 3 s.

## Periods

The leader adds up a period, since the page would have to fetch 2 KB for each job every second. A job
belongs to the period in which it began. By its end, a running job would be in none, and by overlap,
two nights would both count it.
