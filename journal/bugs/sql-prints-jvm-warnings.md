# Every query that read an output printed four JVM warnings

**Found by** a tester of the fixes, a model. The [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** The command's standard error had four lines about `sun.misc.Unsafe`.

**Cause.** The client built the record as a protobuf message, and nothing else in it starts that library.

**Fix.** It sends JSON, and the leader builds the message. An option for the JVM would not have helped programs that use the Java client.

**Test.** `KeyedSubmitTest.aLateCopyThatPicksItsDayByAStoredColumnDropsNoDay`.
