# A restarted scheduler stayed alive and silent

**Found by** a tester's checker of histories, once in 770 starts. The tester was a model.

**How it showed.** The member printed "ready", won an election and stalled at the start of its replay. For 160 s it answered nobody and logged nothing.

**Cause.** That process left no dump, so this is inferred from a deadlock that gives the same signs. In JDK 25, a virtual thread that waits for a JAR's lock gives up its carrier, unless it
is loading a class. If the lock passes to one without a carrier, while every carrier waits for a class that an ordinary thread is loading behind it, no class is ever loaded again.
A starting scheduler has all three: its warm-up, its first requests and its loop.

The first guess was that virtual threads alone do this. A program in which 17 of them read one JAR ended in 12 runs of 12. With 3 of its threads ordinary, and all loading the same classes,
it had not ended after 5 s in 7 runs of 8.

**Fix.** `Carriers` doubles the carriers every half second in which no virtual thread gets a turn, and then goes back. The gateway, the platform and hosts use it too.
An ordinary thread for each request was the other option, but thousands of those would take the cores from the loop.

For any other cause, `StuckWatch` prints the threads' stacks and ends a scheduler whose loop has waited for a minute without taking a request. A loop that is working, or is inside a write to a disk, is left alone.

**Tests.** `CarriersTest` builds the deadlock in a process of its own. `StuckWatchTest` has the rule.

**Cost.** Two threads, and the loading of the JDK's management classes at the start.
