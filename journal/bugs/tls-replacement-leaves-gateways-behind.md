# The steps of a replacement with TLS left out the gateways

**Found by** the tester of the operator's tools, a model.

**How it showed.** After every documented step, statements through a gateway hung once the new member led.

**Cause.** A gateway reads its truststore and its schedulers once, as the other roles do, and neither the manual nor the command said to restart it.

**Fix.** Both now do. The gateway's log still says only that no scheduler led, and not which certificate it refused.

**Test.** `MemberTest.aReplacementThatNotAllHaveHeardOfGetsItsCertificateAndEveryStep`. Without the fixes it failed at its earlier assertion, on the certificate.
