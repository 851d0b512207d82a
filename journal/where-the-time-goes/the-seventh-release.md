# Where the time goes in 0.7.0

## The questions

1. What do the week, the next night and 10,000 workers take on the code that is released?
2. What does it cost to lose the leader and a tenth of the hosts halfway through the scan, and again as it ends?
3. Is a heavy form exact on the fleet, and what bounds it there?
4. Does the storm, which [failed on 500 small machines](../five-hundred-machines-with-tls.md), start within 1.3 times its floor here?

Nine machines first rehearse the same commands. They ask only whether those work and give exact answers.
