# A cluster is a folder

## The problem

`up` must return while its processes go on, a later `down` must end those and no others, and tests
start many clusters at once and kill their nodes.

## No supervisor

A supervising process would know its children for certain, but is one more thing that can be killed,
and then nobody knows them. So each node runs in its own session, and the folder records its pid
with its start time in ticks and the boot id. The JDK's `ProcessHandle` was not enough: its start
time is derived from the wall clock, and it reports a dead process as alive until it is reaped. A
killed host agent can leave frozen workers; they are recognised by having both its session and its
folder in their command line.

## Ports

A restarted scheduler must get its old address back. Ports from the system's ephemeral range may be
given to any outgoing connection meanwhile, so they come from below it. They are taken as an aligned
block of 32 that must be wholly free, so that one live node keeps other clusters off the ports of
its dead neighbours. A block must also have seen no connection in the last minute, so that a cluster that
stops whole and starts again keeps it. [Finding a free port](finding-a-free-port.md) says how that is tested.

## MinIO

The plan was four MinIO processes on loopback. In a container MinIO refuses peers whose address is
loopback, and waits for ever. That check is left alone: there, `up` runs one process over four
erasure-coded folders and says so, and `--storage-host` gives separate processes another address.
Both were run by hand with the main job, the second inside a private network namespace: one with a
folder deleted, the other with a node stopped. Four processes on loopback outside a container have
not been run.

Separate processes never became ready in a folder with a space in its path, while the same command
in a plain one took 6 s. My first guess, that the nodes spelled the list of folders differently, was
a real race but not the cause. Such a path is now refused at once.

## Building under a running cluster

The script rebuilt whenever a source had changed, which replaced JARs that running JVMs had open. The
manual only warned of it. One option was a copy of the programs for each cluster. That also survives
`mvn clean`, but a newer command would then plan jobs for older workers. So the script keeps the
last build while any node runs from it, which it reads from the processes' arguments, since a cluster
folder can be anywhere. Only this was built. Running Maven by hand can still replace the JARs.

## A failed first start

At first the folder's shape was recorded before the nodes started, so `up --faults nonsense` followed
by `up --tls` was refused as a change to an existing cluster. A first start that fails now removes
what it created, except the logs.
