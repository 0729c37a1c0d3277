# A call ended while its reader was busy, and messages were lost or repeated

Status: mended

**Found by** a tester.

**How it showed.** A party sent three messages and hung up. The other's app read nothing for 70 s, and got only the first. The rest were not acknowledged, and never came. Where they had been, the next run printed the first again.

**Cause.** `linger` ran while only the app was awaited.

**Fix.** It does not run while the app has taken a message and has yet to ask for the next event. A party that can't save its state takes none, and still ends.

**Cost.** Such a call stays for as long as its app does. Its sender may have left by then, with those messages counted as unacknowledged.

**Tests.** `a_party_whose_app_is_busy_with_a_message_…` (the caller's stories), and `clients/reruns.py slow-reader` among [the findings' cases](../../../tests/outside/findings/README.md).
