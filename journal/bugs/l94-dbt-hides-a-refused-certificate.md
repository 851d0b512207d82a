# dbt tried for minutes before it said that the certificate was refused

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** With `REQUESTS_CA_BUNDLE` set, dbt printed nothing for minutes.

**Cause.** The library under Trino's client prefers that variable to the profile's `cert`, and the client repeats a refused handshake as often as the profile's `retries` allow.

**Fix.** The example's profile allows one try if such a variable names another file than its certificate. dbt then names the cause in 4 s. Nothing in a profile or a macro can make the client ignore the variable.

**Test.** `check_warnings` in `verify/examples/run`.

**Cost.** Whoever has put the certificate in such a bundle must name that in `MAYFLY_CERTIFICATE` to keep the ten tries.
