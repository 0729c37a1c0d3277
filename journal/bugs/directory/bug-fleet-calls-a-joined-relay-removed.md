# After a join during a typo, `fleet` calls the new relay removed

Status: mended

**Found by** a tester, on real processes. It came with [upkeep through a typo](bug-a-typo-stopped-the-registrars-upkeep.md), which stays, since without it the whole fleet could refuse calls.

**How it shows.** A host joins while `directory.toml` has a typo. Once that is corrected, `fleet` says that its relay was removed, and to take out its line. If the operator does so, and then publishes from a relay's copy, the healthy relay is removed. Both commands print that removal.

**Cause.** The registrar writes the line into `hosts`, but leaves the faulty file alone. `fleet` takes an applied line with no entry for a removal by hand, though the file is only behind the fleet.

**Fix.** `hosts.applied` holds the serial of the last confirmed join or departure. Beside a file with a lower one, `fleet` gives no advice on a relay that only the file or only the list has. It says to fetch the directory.
That also covers a departure during the typo, for which it said to add the line again, and an editor that saves its buffer over a join.

**Tests.** `fleet_takes_no_join_during_a_typo_for_a_removal_and_no_departure_for_a_missing_line` (fleet), and the case `operations/typo_then_fleet.py advice`.
