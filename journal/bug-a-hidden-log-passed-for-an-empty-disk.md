# A gate went on hiding its log, and acknowledged mail was lost with only one disk gone

Status: partly mended

**Found by** a tester, before any release had it.

**How it showed.** A store [hid its log from one of `857a11e`](bug-a-damaged-stores-last-write-was-dropped.md). That one was then replaced by an empty store, while the third answered nothing for some seconds.
The third, which had lagged, started the cell alone, and the receiver got none of three acknowledged messages. With the third emptied instead, a loss was invented.

**Cause.** The gate changed its report only after a look that reached both others. So a choice that it had made beside two disks was applied beside others, where its log passed for a second lost disk.

**Fix.** A gate stops hiding its log when a look at the others fails, or takes over a second (`store/gate/earlier.rs`). Until a look succeeds it says that it is inside, and no version starts a cell then.
A first try stayed inside until both others waited. That kept the cell down, since a store comes back to the gate only if it sees another wait.
A second tester then lost the mail by pausing the gate, whose port answered before it had looked again. So the port itself says that it is inside, from 2 s after the look that decided.

**Cost.** This rests on time: no disk may be replaced within 2 s, and the gate must decide again between two polls of a host. A gate of `857a11e` can't be asked to wait for that.

**What is left.** One failed look shows the log again, until all three wait. The gate of `857a11e` can stand down meanwhile, and [the last write is then lost](bug-a-damaged-stores-last-write-was-dropped.md) as before, with no error. The second tester showed that with well-timed resets of the third gate's port.
The gate should remember that it owes a decision, and newer gates should see a hidden log. That is untried.

**Tests.** `restores/lapse.py blip` is expected to fail. `a_log_stays_hidden_only_while_both_others_answer` (`store/gate/earlier.rs`), `nor_does_the_port_of_a_gate_that_was_paused_go_on_hiding_it`, and the cases of `restores/hidden.py` and `restores/hidden_and_paused.py`.
