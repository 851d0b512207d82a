# A statement with too many stages was told only that it "could not be planned"

**Found by** a tester, which was a model.

**Cause.** The gateway hides errors of planning from users who are not trusted, since they may quote a file.

**Fix.** They are told the limits. The job's own counts stay hidden, since those depend on its input.

**Test.** `GatewayLimitsTest.aStatementWithTooManyStagesIsToldTheLimit`.
