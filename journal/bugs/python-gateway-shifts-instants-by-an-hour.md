# Python's `Gateway` gave instants that were off by an hour

**Found by** a tester, a model that wrote none of the code, whose part was clients and histories.

**How it showed.** `seen AT TIME ZONE 'America/Vancouver'` came back 3,600 s from `seen`. A time in the autumn's
repeated hour, or near the year 10000, raised an error.

**Cause.** Trino's protocol sends a local time and a region's name. Python worked the offset out again, with zone rules
of another date than the JDK's.

**Fix.** Mayfly's own clients send `X-Mayfly-Zones: offsets`, and get offsets. Python no longer has zone rules.

**Test.** `test_an_instant_is_the_same_in_any_zone` in the Python package. It replaces a test that expected the refusal.

**Cost.** With a gateway of 0.5.0, the new package refuses an instant in a named region.
