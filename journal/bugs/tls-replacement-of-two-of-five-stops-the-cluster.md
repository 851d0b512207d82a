# With TLS and two of five machines gone, a replacement stops the cluster

**Found by** the tester of the operator's tools, a model.

**How it showed.** `member replace` said that the new member might start, but wrote no certificate. With one from `member certify`, the next step restarted a survivor, which then waited for good.

**Cause.** The command made the certificate only after a call that fails if any member is untold. And members read their truststore once, so the new one can follow only after they restart,
for which they need it to have caught up.

**Fix.** The certificate is now made first, and a process reads its truststore again before it refuses a server. So the new member follows before any other restarts.

**Test.** `MemberTest.aReplacementThatNotAllHaveHeardOfGetsItsCertificateAndEveryStep` failed without the first part. `MemberTest.aReplacementWithItsOwnCertificateFollowsBeforeTheOthersRestart` failed without the second.
