# One protocol for every mailbox

**The problem.** A call with a cell kept records, and waited for them. A call with one file, or no mailbox, ran a second protocol: it stopped waiting
after 1.2 s (2 s in a page), and took the other party's word for which incarnation was live. One file is what `meshline fleet` makes by default.
Ten tests in Rust and five for pages were expected to fail because of it. Many acknowledged messages came again, a sender that was only killed was refused,
and stored messages were passed over. Each entry said that no fix was possible, since nothing tells a harmful history from a harmless one.
That was true only because the parties had gone on without a record.

**Options.**

| | result |
|---|---|
| Keep it, and report each case (`MayBeRepeat`, `PassedOver`, `StaleState`) | what `61ee3f41` did. [Five ways to many repeats](../../bugs/call-control/bug-receipts-that-can-not-be-recorded.md) were left |
| Wait for the record, as with a cell | tried once before, and taken out: with the file's relay down, 1 message of 20 was delivered |
| Wait for the record, but skip the check for one file | not built. Calls under way would have acknowledgements while the file is down, but only until a party is away for 2.5 s. It would be a second protocol again |

**The choice** is the second, with its price. A file is a cell that never acknowledges, and a call without a mailbox has no messages.
A party without a record still takes a stream by the other's word, but only for its goodbye, and so that a replaced process ends.

**What it gained.** The random histories now hold one file to the same judge as a cell, for as long as it keeps its disk, and no longer excuse it.
The expected failures either pass or were of calls without a mailbox. `review.rs`, `receipts.js`, two errors, two timers and seven flags are gone.

**The price.** While the file's relay is down, nothing is acknowledged, a party that joins has no messages, and a hang-up ends unsettled after its `linger`.
A burst from a sender with a state file takes a write for each message: 210 ms where it took 145, on a path of 100 ms.

**The lab had to change.** Without etcd it kept the file inside one relay, so killing that relay would have stopped every call's messages.

| | |
|---|---|
| Let several relays name the same file, and take its lock in turn | not built: each call that first asks a relay without the lock waits 0.6 s, and a paused relay keeps the lock |
| A process of its own, `meshline file-store`, which the usual proxies ask over loopback | chosen. Store faults now strike the store, and relay faults do not |

**Wrong guesses.**

- That a page's log could simply run as it does in a cell that has lost mail. There, a closing summary ended the wait for last words, which a file never holds.
  A page now waits for them whenever its log does not vouch.
- That `former.rs`, `copies.rs` and `former.js` served only running programs of `84367a9`. They read its stored mail, state files and storage, so they stay.
  Only the handling of its notes and proxies went. [Samples](../../../tests/formats/calls/README.md) made by three versions now hold that.

A page stores no message in one file, so [two pages that both answer](../../bugs/pages/bug-two-pages-that-answer-stop-each-other.md) need more than a window.
