# Mayfly's gateway clients hung on, or failed at, half a reply

**Found by** a tester, a model that wrote none of the code, whose part was other testers' leads.

**How it showed.** After a reply was cut inside its headers, Python raised `JSONDecodeError`. After one stalled inside
its body, the command waited for ever.

**Cause.** Python takes cut headers for a whole reply with no body. The JDK's timeout of a request ends with the
headers.

**Fix.** Both clients, and the page, ask again for a reply whose JSON is missing. `WholeReplies` applies a timeout to
the body too, also for requests between members.

**Test.** `GatewayClientTest.halfAReplyIsAskedForAgain`, and
`test_a_reply_that_is_cut_in_its_headers_is_asked_for_again` in the Python package.

**Cost.** The command's limit is now 60 s for a whole reply, where it was 30 s for the headers.
