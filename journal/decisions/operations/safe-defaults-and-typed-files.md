# Safe defaults, and no silent guess in a typed file

**The problem.** A review found settings that give up a promise and pass `relay --check` in silence. A tester found lists of hosts that were misread with exit status 0.

## Defaults

| setting | was | is | why not stricter |
|---|---|---|---|
| `steering` other than `reserved`; `most_busy` over 1; `margin_ms` over 250 | accepted | refused, unless the lab or a benchmark sets `is_test_rig` | scenarios compare against them. The other keys cost quality and no promise: `dual-audio` had [gaps of 796 ms](../failover/a-detour-or-audio-on-both-paths.md) at worst |
| `rules.signed_names` | off | `meshline fleet` sets it when a fleet first gets TURN, unless `--unsigned-names` | as the default of the key itself, it would end the allocations of every fleet at its upgrade |
| `signed_ufrags` | off if absent | on if absent | `false` stays, so that a backend from before `61ee3f41` can be moved over. It is always written, since that release reads its absence as `false` |

## Typed files

| typed | was | is |
|---|---|---|
| `syd1` with no `at=` | position 0,0, from which neighbours and cells were chosen | refused. A site that is listed so already gets a note at each run |
| `Sydney`, `New_York` | the same | the known city |
| `London` beside `london` | two sites | refused |
| `192.0.2.010`, `192.0.2`, `0xc0000204` | whatever the resolver made of it | refused: no name ends in a number |
| `mbps=` twice; a new line whose `at=` is over 100 km from its site | one of the two, in silence | refused |
| a comment, in a file whose lines end in CR alone | hid all later hosts | as the clean file |
| a byte order mark | a wrong message; in `turn.secret`, a wrong secret | as the clean file |
| `directory.toml` with CR LF | its head was lost, so it seemed to be behind | as the clean file |
| CSV with a quoted comma, capitals in headings or empty rows | refused | as the clean file, by the `csv` crate |

A warning for an unknown site was the other option. It would have left the wrong neighbours in force, and `at=` costs a few characters once.
Accents are not folded, so `são-paulo` is asked for its position. UTF-16 is refused with a message that says so.

## What looked old, and stays

The plan was to delete `of_an_earlier_version`, `earlier_removals`, `mark_files` and `next-site-id` with the code for old programs. They are not that: they read what `84367a9` and `857a11e` *stored*.
They are now together in `daemon/fleet/older_folders.rs`, and [samples](../../../tests/formats/fleet/README.md) of each release are opened by tests.

A leader's wait for `Heeded` was written for siblings of `857a11e`, and was deleted too. `a_slow_leader_does_not_stay_beside_one_that_has_returned` then failed: a later fix relies on it to end the stay of a slow stand-in. It was put back.

It looked old a second time, when upgrades were limited to those from 0.2.0, and stays for the same reason. What went then was the logging of `LegEnded`, and a caller's hellos without its voucher.
