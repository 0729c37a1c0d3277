# A relay of `61ee3f41` that was cut off admitted a denied user

Status: mended

**How it showed.** A site of 16 was upgraded, and a lone relay at another site was not. That one was cut off together with all of the first site but its voters.
`meshline deny` said that the relays which it had not reached start no calls. The old relay then admitted the user.

**Cause.** The old program counts the voters that are not its neighbours by what their site's LSA says, and new leaders had stopped saying how many were silent. The new commands also waited only 5 s, where the old lease can need 20.

**Fix.** Leaders count their site's silent voters again. The record says whether the fleet is upgraded (`voters.are_upgraded`). Until it does, a command asks every relay, and waits for the old lease and then for a new one (`daemon/publish/upgrade.rs`).
A listed relay that never answers therefore keeps commands as slow as they were in `61ee3f41`.

**A wrong guess:** that a leader could just say "all are missing" once its own lease has lapsed. An old relay's word renews a new relay's lease, so the two would have kept each other's alive.

**What is left,** from reading the code. New LSAs name no directory. So an old relay keeps its lease behind a path that passes LSAs and no announcements. And after a relay is put back to the old program, commands wait longer only once one has heard from it.

**Its case** failed at `161ee140`. It was deleted with [the code for running beside that release](../../decisions/operations/upgrade-only-from-0-2-0.md).
