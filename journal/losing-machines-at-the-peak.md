# Losing two schedulers and a tenth of 1,000 machines

## The question

Does the lifecycle hold on 1,000 machines? The most so far was 557, on 0.1.0, with three schedulers.

1. Do 3,000 real workers, and then 10,000, start at once with no healthy worker given up?
2. When the leader, another of five schedulers and a tenth of the hosts go at the peak, are the other workers back
   within 3 s with their leases, and is the answer exact once the lost hosts return as zombies?

One machine can't answer either. Its 32 cores hold about 1,000 real workers. Simulated workers share a few threads and
one network stack, so they fail together for reasons of their own, and they fetch nothing.

The smallest fleet for it has 978 hosts of one core, five schedulers and a platform of eight, and 16 MinIO nodes of
four. `bench storm --scenarios losses` and the `fleet` script were rehearsed first, with 20 nodes in network namespaces
on one machine.

That fleet was refused, since no more than 500 machines were to be had. So 1,000 machines stay an open question. The
two numbered ones still need about 480 hosts, because one of 4 GiB holds little more than 20 workers.
