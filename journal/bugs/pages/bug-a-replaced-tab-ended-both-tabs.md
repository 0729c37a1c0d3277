# A replaced tab that joined again ended both itself and the live tab

Status: mended

**Found by** a tester.

**How it showed.** A laptop sent a message offline, and the call went on from a phone. When the laptop was reloaded, both ended as `superseded`.

**Cause.** The load told the other page its name, which replaced the phone. Only then did it read its log, and give up. Also, a load that yielded kept its messages, so the next one always gave up.

**Fix.** A load that yields drops its unacknowledged messages, so the next takes the call back.
One that carries messages or a goodbye sends no note until it has a record, or the other page names a load that its storage knows. If neither comes within a second, its notes say `isDelayed`, so the other page keeps to a tab that it still hears.

**Cost.** Such a reload negotiates after its first record, which takes three round trips to the mailbox, or after a second. [A later fix](bug-tabs-that-can-not-learn-of-each-other.md) covers a tab that the other page has not heard for 5 s.

**Tests.** "a replaced tab takes the call back…" and "old storage with such a message…" in `clients/js/test/joining.test.mjs`, and `pages/second-tabs.mjs both-superseded` among [the findings' cases](../../../tests/outside/findings/README.md).
"a tab that noticed no outage…" in `control.test.mjs` waited for the second `superseded`. It now demands that the first new load goes on.
