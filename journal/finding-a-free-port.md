# Finding a free port

## The problem

A whole CI run failed on one line: `the log cannot listen on 127.0.0.1:5212: Address already in use`. The
test had listened on that port and closed it a few milliseconds before, to see that it was free. No other
module's tests used that range, one counter handed out its ports, and outgoing connections start at 32,768.

## A wrong guess

An earlier failure of this kind was blamed on two modules that drew ports from one range. Each got a range of
its own. That made three ways to find a port in the tests and a fourth in the product, and all four probed
by listening.

## The cause

Test classes of that module run side by side, and two of them start processes. From the fork until the JDK's
helper has closed its descriptors, the child holds a copy of every socket of the JVM. A probe that was open
at the fork goes on listening after the test has closed it.

A small program probed a port and then listened on it, 20,000 times, on an idle machine:

| The probe | Another thread starts processes | "Address already in use" |
|---|---|---|
| Listens, and is closed | No | 0 |
| Listens, and is closed | Yes | 36 |
| Binds with `SO_REUSEADDR`, and is closed | Yes | 0 |
| Binds with `SO_REUSEADDR`, and is kept | Yes | 0 |

This reproduces the message. The failed run left no trace of who held its port, so it is the likely cause and
not a proven one. With 3,000 ports kept in the last way, none of 20,000 listeners on port 0 and none of 20,000
outgoing connections was given one of them.

## The options

| Option | Verdict |
|---|---|
| Try the bind again in the server | It changes the product for the tests, and delays the message about a port that really is busy |
| Let servers listen on port 0 | Members must know each other's addresses before they start, and get them back after a restart |
| Keep a bound socket that does not listen | Chosen for tests (`TestPorts`). The kernel keeps everyone else off, so no ranges are needed |
| Probe by binding | Chosen for local clusters, whose ports must outlive the command that chose them |

A server that a test stops and starts at once has the same race as a probe. So the two classes that start
processes now run alone, which adds about 20 s to a module that is not on the build's longest path.

## A cluster that is stopped whole

A local cluster kept its block only while one of its nodes listened. Each cluster that started meanwhile had a
chance of 1 in 704 of taking it, and the tests start over a hundred. A list of blocks on disk would need a
folder that all users share. The kernel already keeps one: a bind without `SO_REUSEADDR` fails for a minute after
a server has closed a connection on the port. A new block is now probed that way. A cluster that stays down for
longer can still lose its block, and `up` then names the port that is busy.
