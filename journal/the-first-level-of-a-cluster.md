# The level at which a cluster begins

0.6.0 is the first release that supports two levels. An empty state must begin at the older one, since that is where a replay of 0.5.0's log begins. So a new cluster would have run with
every gated fix off, and one that lost its log would have gone back to level 5 beside objects of level 6.

| Option | Why it lost or won |
|---|---|
| `up` raises the level of a fresh folder | It misses clusters that `init` made, and lost logs. It would also wait 20 s for older clients |
| Any leader of a blank log raises it | It is the least code. But a cluster that loses its log in mid-upgrade would shut out its old gateways and lose its way back unasked, and a restored log would still be too low |
| An object `_mayfly/levels/N` | It needs a write and a listing of its own, and each must be tied to the disk that was vouched for |
| **Markers state the level** | Chosen. They are already written before anything is reported, and listed at every look |

A leader whose log has never intended a marker, and whose bucket has none of its cluster, raises the level before it trusts its first look. That covers a takeover too. `accept-loss` raises it
to the highest that a marker states, after the record that fails the old jobs, which would otherwise stand in the way. `level --raise` returns only once a marker states it.

The level follows the cluster's id in the marker's key, after an underscore, and only from level 6. A new part of the key was the first idea, but 0.5.0 skips keys that it can't parse, so it
would have taken such a bucket for an unused one. This way it sees another cluster's bucket, and stops.

Four of the five cases of `FirstLevelTest` failed without the change; the fifth keeps the way back open. It costs one more record when a cluster is made. In the simulator, a run with an upgrade
is now founded by the old release, so its level rises once under load, where it rose up to four times.
