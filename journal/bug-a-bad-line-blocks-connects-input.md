# A bad line blocks `connect`'s input while a message is unread

Status: open

**Found by** a tester.

**How it showed.** A busy app wrote an oversized message and a good one. The good one had not left after 10 s.

**Cause.** `complain` (`cli/src/connect.rs`) needs the printer's lock, which `deliver` holds while it waits.

**Still to try.** This is untried. Queue complaints for the printing thread.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/readers.py bad-line`.
