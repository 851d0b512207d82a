# A new user got the tables of a role, or of someone who had left

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** After `user add Finance`, or `user add sam` once an earlier sam was removed, the new user read that name's tables.

**Cause.** Rights go by name, and `user add` compared the name only with the present users.

**Fix.** `user add` refuses a role's name. Without `--inherit` it also refuses a name that the catalog mentions, or that is in the new file
`user-names`. That file is needed as well because jobs and results go by name too, and because the cluster may be down. A line can be added
to `users` by hand, so the scheduler gives no rights to a user who has a role's name, and refuses a role that has a user's.

A leaver's name could still be added by hand. So each scheduler now notes which tokens a name had and whether it has left, and refuses any other
token under such a name unless its line says `# inherits`. An old copy of the file, or half of one, harms nobody, since a known token brings its user back.
Ids for users lost because every stored owner, grant and key has only the name. A record in the log lost because members judge tokens before they have caught up.
A line that is replaced in one edit, or within a second, is a change of token. A malformed line at first kept every removal from being noted, and now shields only the name that it begins with.

Nobody noted who left under 0.5.0. So when a member begins to lead at level 5, and when it applies the record that raises the level, it notes each name that has rights or jobs and that it has never seen with a token.
Doing so all the time would refuse a new user at a member whose copy of the file came after that user's first grant.
A tester then found that `user add` took such a name if it had only jobs, or if the cluster was down. It now reads the schedulers' notes too. A gateway had answered a refused newcomer with 503, and now says why with 401.

**Test.** `HiddenValuesTest.aNewUserTakesOverANameOnlyIfTheOperatorSaysSo` and `aUserAndARoleShareNoName`, `LeaversTest` and
`UpgradeTest.aNameThatLeftUnderTheLastReleaseIsNotTakenOver`.

**Cost.** Whoever grants first and adds the user afterwards needs `--inherit`, since nothing tells that from a leaver's grants. `user add`
waits up to 10 s for schedulers that don't answer.
