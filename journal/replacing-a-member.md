# Replacing a scheduler at another address

## The problem

The tests of `member replace` moved only the Raft port, on the same host and without TLS. So the
manual was followed on one machine, with each role in the foreground on a loopback address of its
own. Without TLS the new member caught up and made the majority. Three things were wrong.

| Fault | Found by | Now |
|---|---|---|
| The generated certificate names only the first hosts, so nobody could call the new member. The command still reported success | The trial | It gets a certificate of its own |
| The stored move was dropped once `--member` named the new address, as the manual asks. The old machine was then let back in, and one name could have two votes | Reading, then a test that failed | A move stands until the settings name a third address |
| The others redirect to the new host at the old HTTP port. A client that followed began its round again, and never tried the third URL of its profile | Reading, then a test that failed | The round goes on from the last member of the profile |

## The certificate

| Option | |
|---|---|
| Sign the same key and subject again with one more name | Built first, on the belief that a JVM trusts by key and subject, so that nothing would need a restart. It does not: "TrustAnchor is not a CA certificate" |
| Make the shared certificate an authority | Every server would hold a key that can sign for any name, and existing clusters would gain nothing |
| A new shared certificate | Any server that restarts would lock out analysts with the old truststore |
| A key for the new member alone, added to the truststore | Chosen. The truststore must be handed out and the others restarted, but nothing that worked stops working meanwhile |

With that, the trial ran jobs before and after, with new ports, and with the new member leading
after the old leader was killed.
