# Where the time goes after the first redesigns

## The questions

1. Does the new end of a stage shorten the tail on a real fleet as it does in the model, which was 29% too quick on 10,000 workers?
2. Can a leader of four cores take 10,000 real workers with TLS? Simulated ones could not say, since they filled their own process first.
3. Does the new rig hold at 256 machines, with one keeper of request rates and 32 shards?

A dozen machines have rehearsed the same commands, but they have neither the crowd nor the store's load.
To save three minutes of the fleet, one day's bytes stand in for the next night, and the week is left to the next table.
