# A relay with an old disk never caught up while a lower-numbered one was silent

Status: mended

**Found by** a tester.

**How it showed.** A relay came back with its first directory, whose only seed was dead. It never served, and could keep a whole fleet from starting.

**Cause.** Relays offered their directory only to the first of their silent neighbours.

**Fix.** They also offer it to each of the others in turn.

**Tests.** `a_relay_that_returns_with_its_first_directory_is_offered_the_newest_though_another_is_silent` (fleet).
