# The page showed a committed write as failed, forgot one, or ran one twice

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** With no gateway for over two minutes, a write was shown as failed although it committed, and Cancel
did nothing. After a reload the editor looked as if nothing had run. Two presses of Ctrl+Enter stored a small `INSERT`
twice.

**Cause.** The editor knew a statement only in memory and only through gateways, and it took its own giving up for the
statement's failure.

**Fix.** It asks about a write for as long as it takes, and shows *unknown* meanwhile, unless a scheduler says that the
job has succeeded or was cancelled. Cancel also goes to the schedulers. The address of the next request is kept in the
tab's storage. A write whose text has not been edited since it ran needs another button. A pause between presses was the
other choice, but no length is right for everyone.

**Test.** `AnalystsPageTest.withNoGatewayAWriteIsUnknownForAnyTimeAndTheSchedulersCancelIt`,
`aWriteIsFollowedAfterAReload` and `aSecondPressAsksBeforeItRepeatsAWrite`, in Chromium. With the page of 0.5.0, each was seen to
fail at its own assertion.

**Cost.** The editor runs nothing else until a gateway has told it the write's outcome.
