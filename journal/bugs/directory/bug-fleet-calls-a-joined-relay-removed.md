# After a join during a typo, `fleet` calls the new relay removed

Status: open

**Found by** a tester, on real processes. It came with [upkeep through a typo](bug-a-typo-stopped-the-registrars-upkeep.md), which stays, since without it the whole fleet could refuse calls.

**How it shows.** A host joins while `directory.toml` has a typo. Once that is corrected, `fleet` says that its relay was removed, and to take out its line. If the operator does so, and then publishes from a relay's copy, the healthy relay is removed. Both commands print that removal.

**Cause.** The registrar writes the line into `hosts`, but leaves the faulty file alone. `fleet` takes an applied line with no entry for a removal by hand, though the file is only behind the fleet.

**Tried.** Nothing. The note of what was applied could hold the serial that first had each entry.

**Test.** Expected to fail: `operations/typo_then_fleet.py advice`.
