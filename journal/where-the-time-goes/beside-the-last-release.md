# Where the time goes, beside the last release

## The questions

1. What does 0.6.0 take on today's rig, with TLS and sharded stores? Until that is known, no gain since can be told from the rig's change.
2. What do the week, the next night and 10,000 workers take now, on the same machines?
3. Does a large exchange keep its links full on real bytes?

A dozen machines first rehearse the same commands. They ask only whether each release starts on the rig and gives an exact answer there.
