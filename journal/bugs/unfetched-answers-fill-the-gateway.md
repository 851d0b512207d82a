# Answers that nobody fetched could fill a gateway's heap

**Found by** a model that read the code.

**How it showed.** It was not run. By reading, a user who sent statements and never asked for their answers left up to 32 MiB for each.

**Cause.** `Planners` bounded how long an answer waits, but not how many bytes wait. A long error waited for the full 30 s.

**Fix.** `WaitingAnswers` charges each to a budget of 256 MiB, of which a user has an eighth. One with no room goes only to the requests that are waiting for it.

**Test.** `WaitingAnswersTest`.

**Cost.** A large answer with no room is planned again if it ends between two requests.
