# A put from a stalled pipe ignored SIGTERM

**Found by** a tester, a model.

**How it showed.** The command stayed for the whole minute that it allows for tidying up.

**Cause.** SIGTERM becomes an interrupt, and none ends a read of a pipe or a wait for its writer.

**Fix.** A thread of its own reads the pipe, and the put waits for that.

**Test.** `UnseenUploadsTest.anInterruptEndsAPutFromAPipeThatHasStalled`.
