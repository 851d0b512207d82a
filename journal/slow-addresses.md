# Slow addresses of the store, and slow gateways

## The problem

S3's name stands for about eight addresses, and its connections differ in speed by four times. A process took one address and left it only after a stall or a failed dial.
The copy of a late request did turn to the next address, but only if it had no idle connection to the old one. Schedulers and gateways send no copies, so they stayed with a slow address for ever.

## What was built

New connections take a name's addresses in turn. An address is avoided for 30 s after any of these signs, and its idle connections are closed if a better one exists.

| Sign | Why this one |
|---|---|
| A copy of its request was answered first, or it stalled | It needs no new measure |
| A read's first byte took over 0.5 s | It works for a client that has one connection, and so nothing to compare with. If all addresses are late, the client tries each once and then stays |
| A reply came at under a quarter of the median of the other addresses' latest speeds | The rest is then asked of another address, within the ration for copies |

A reply's own speed counts only the time that its reader waited, and the others' speeds count all their time. So a slow parser, which makes buffered bytes look instant, accuses nobody.

I chose not to compare connections to one address with each other. On a host that is short of cores, the wait for a core looks like a slow connection, and each needless move costs a request and a handshake.
A write that is slow but moving is not moved either.

**No gain was timed.** The rig gives each host one address of the store, so the main job there takes none of these paths. `SlowAddressTest` has three servers behind one name, and counts where the requests go.

When the whole store takes 2 s for each request, a small query took 27 s on 0.6.0. It now takes 4.0 s on a warm worker (three runs), and the first after a start took 14 s. A one-row insert takes 20 s, against 35.
Those gains are from [small data in the log](small-data-in-the-log.md) and [rounds of commits](a-round-of-commits.md), which make fewer trips.

## Gateways

The command picked one of its profile's gateways at random, and gave up on a frozen one after 5 s. A question to an attached catalog waited two minutes.
Racing the statement itself would be quickest, but one gateway could report an error while the other went on to commit. So the command races a greeting, with 200 ms between starts, and gives the statement to the first that answers.
A gateway that greets quickly and plans slowly still holds its statement. Clients of Trino's protocol have one address, so they depend on their load balancer's health check.
