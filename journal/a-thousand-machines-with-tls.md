# The storm and a failover on 1,000 machines

## The questions

The brief asks for up to 1,000 nodes. [500 were the most](losing-machines-at-the-peak.md) that had been tried, and none of those runs had TLS.

1. Do 3,000 real workers with payloads of 4 MB start within 1.3 times their floor, which has no scheduler?
2. When two of five schedulers die and a tenth of the hosts fall silent, are the other workers back within 3 s with their leases, and is the answer exact?

One machine holds about 1,000 real workers, which share one network stack, so it can answer neither. A rehearsal on 28 machines asks only whether the commands work there.

A request for 1,000 machines was refused: no more than 500 were to be had. So the questions go to 500, with a third: do 10,000 real workers start and outlast the same losses with TLS?
