# An old state that nobody had heard of was not found old

Status: mended

**How it showed.** In the outside story `histories`, at `ecd3d45` on seed 854298, a message was delivered and acknowledged after 32 later ones. Nothing was lost or repeated. It is as old as `84367a9`.

1. A party joins with a new state file, saves a message, and is killed before the mailbox or the other party has heard of it.
2. It joins without that file, and its later messages are acknowledged.
3. It is killed, and goes back to the first file. It gets no `StaleState`, and sends the first message.

**Cause.** No record named that state as replaced, and `Succession::is_heir` took a state that never had a stream for as new as none, even if it held messages.

**Fix.** Such a state, if it carries messages over, gets `StaleState` when the record or the other party shows a stream that it had not heard of.
Until it takes over, a party saves the latest stream that it has heard of, so a kill while the store is down does not make it look old.

**Its cost was a wrong answer.** Swap steps 1 and 2, and every disk is the same. So a party got that error with its latest state, if an earlier process of it had run with another state or none.
It was first closed as a limit, since [relays](../../decisions/call-control/relays-order-a-partys-runs.md) have not seen the state's writer, and a wall clock can step back. Then [a tester met it](../../experiments/a-fleets-record-after-packing-and-moves.md#every-flag) in 1 restart of 360.

| option | why not, or why |
|---|---|
| Order the two by wall clocks | A step back, or a second device, turns the refusal into messages out of order |
| Save no message until the party has heard of its predecessor | A first run that is offline would lose messages that it keeps today |
| Give the error another name | The messages would still not be sent |
| **Order the two by the device's uptime** | Nobody can set that clock, and Linux names each boot. Chosen |

**Second fix.** The state has the uptime at which the first writer of its messages started. The record has its writer's, and how much later that asked for its stream. The moment of asking counts, and not the start: a run that was held up may have replaced a later one.
If the boots differ, a relay that remembers the writer says how long ago that started, and the uptime says how old the messages are. A record is about 13 bytes longer. The other party can read it, so the boot's name is hashed with the call's, and the reading is shifted.

**What that exposed.** History 734 then failed. The state's messages were now sent, though the earlier run had hung up: `adopt_goodbye` took all carried messages to have come before the goodbye. The receiver had closed, took ten of them, and after a kill reported the next as `Expired`.
Messages that the goodbye's writer never had are now given up, and count as `unacknowledged`.

**What is left** is [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness): the earlier run was in another boot, and either no relay remembers it or the device has rebooted since the messages. The same holds off Linux and Android, and if `6a4c57e6` wrote the record.

**Tests.** In `crates/core/caller/tests/stories/promise.rs`: `an_old_state_that_never_took_over_…`, `a_new_state_that_had_heard_nothing_goes_on_…` and the three after it. The histories have an uptime too, and `judge_carried` checks their order: history 1393 failed before the first fix.
`unheard_state` in [the check from outside](../../../tests/outside/README.md) has both orders on real processes.
