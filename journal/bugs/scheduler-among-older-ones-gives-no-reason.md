# A 0.4.0 scheduler among those of 0.3.0 said "Index 5 out of bounds"

**Found by** a tester, a model.

**How it showed.** With one of three schedulers upgraded, that one rightly took no part. Its status and `doctor` gave those words as the reason.

**Cause.** It asks the others for their history. 0.3.0 does not know that call, and answers with the text of its exception.

**Fix.** That answer is reported as what it means, with the step to take. A higher version in the handshake would have been as obscure, since 0.3.0 words that refusal too.

**Test.** None now: the handshake refuses any member from before levels.
