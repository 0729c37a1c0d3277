# A relay that returned after `--serial` erased later denials

Status: mended, unless one relay of 0.2.0 gives the directory to another

**Found by** a tester.

**How it showed.** Two voters of five were overruled into a fleet, with one more than their serial, and a denial was confirmed. Another relay returned with a higher serial. The denial was gone everywhere, and in one case no relay was ready.

**Cause.** Relays take the greatest serial, and the command signed under any that it was given.

**Fix.** An overruling leaps: its serial is at least the time in microseconds, and a million more than any that is known. The time orders two overrulings that know nothing of each other. Relays of every version follow that.
The leap alone would lose what only the returning relays had. So each overruling begins an *era* (`publish/eras.rs`), and the record says which directories of earlier eras have been merged.
A relay sets aside one that has not, and reports it. The next command, or a running registrar, fetches it and merges its denials and removals.
Refusing a low serial instead would have left the operator to guess a safe one.

**What the first fix got wrong.** A tester found three faults.
The time was in milliseconds, so a second leap went 17 minutes ahead of the clock, and outranked a later overruling.
A merged serial stood for all lower ones, so a denial that was confirmed after a restore was not set aside. Now it stands only for itself, except beside an operator's file.
And a removed relay stayed listed if its cell was short of proxies, of which the registrar said nothing. Now it loses its place or its keys, and the registrar logs what it keeps.

**Relays of 0.2.0** set nothing aside, so the others do it for them (`spread/rescue.rs`). An upgraded relay says that it keeps its own (`SetsAside`). Any other gets no pieces while it may hold an overruled version.
Its neighbour first fetches that from its admin port, and stores it. A relay does the same before it offers its directory, and asks the overruled voters before it answers a request over HTTP that names an overruled serial.
Fetching by the trunk would need no admin port, but a relay that is behind announces the newer head, and no longer its own.

**What it cost.** If its admin port is out of reach, such a relay gets no directory until it is upgraded, and `status` says so. A backend's first fetch after an overruling may take a second longer.
Serials have 16 digits after an overruling. From then on each command makes one more request of each relay that it asks. A merge can bring back a denial that was undone meanwhile.

**What is left.** Relays can't sign, so what only a returning relay had is not in force until a command reaches its admin port. Nothing that a replaced publisher's key signed is merged.
A returning relay of 0.2.0 still erases its copy if it gets the new one from another relay of 0.2.0, which no change of this version can prevent, or from a seed that it reaches and that can't reach it.
If two histories have each removed the other's only issuer, one stays, and the merge says so.

**Tests.** `overruled_voters_that_return_erase_nothing_and_the_next_command_takes_what_only_they_had` and `a_registrar_takes_it_with_no_command` (fleet). The case is `directory/overruled_voters_return.py`.
`an_overruling_outranks_…`, `a_denial_under_a_serial_…` and `a_merge_shuts_out_…` show those faults, as do `directory/overruled_twice.py twice` and `directory/merges.py`.
For 0.2.0: `an_overruled_relay_that_sets_nothing_aside_gets_the_directory_only_once_its_own_is_kept` (fleet), `a_relay_that_would_erase_an_overruled_directory_gets_no_piece_until_that_is_kept` (relay),
and with its real program `directory/overruled_twice.py old-relays` and `closed-ports`.

**Closed** as a true limit: [old programs](../../decisions/testing/twelve-limits.md#old-programs).
