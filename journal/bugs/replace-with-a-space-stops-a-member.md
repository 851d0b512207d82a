# A space in the address of `member replace` kept a healthy scheduler from starting

**Found by** a tester of the operator's tools, a model.

**How it showed.** The command failed, but one survivor had stored the address, and could not read it back at its next start. With one member dead, no majority was left.

**Cause.** `Member` took any host that was not blank, and `AddressBook` splits its lines at spaces.

**Fix.** `Member` takes only visible ASCII characters, so the request is refused before anything is stored.

**Test.** `OperatorTest.anAddressThatCouldNotBeReadBackIsRefused`.
