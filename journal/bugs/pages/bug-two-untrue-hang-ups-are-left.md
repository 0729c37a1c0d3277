# A page could still be told `peer-hung-up` untruly

Status: no fix is possible for what is left

**Found by** the random histories of `clients/js/test/tabs.test.mjs`, in 3 of 11,200 after [the other causes](bug-a-refusal-or-an-answer-was-told-as-a-hang-up.md) were mended.

| how it showed | cause | fix |
|---|---|---|
| A new tab of a refused call got `peer-hung-up` (seed 101186) | A note told it only that its party had read a closing record. It then answered with a plain goodbye, which misled the next tab | Every note of a party that has hung up has its refusal |
| A replaced tab hung up offline, and one file went back (101571) | The file took that tab's closing record, and both live pages believed it | A page ignores the hang-up of a load that it knows to be replaced, of either party. Its storage knows that too (503960) |
| The same hang-up reached a new tab of the other party directly (301230) | That tab had met no later load | It goes by the mailbox's records too, and gives those 0.8 s to come |
| That tab was reloaded, and reached only the new one (910590, found later) | The reload's name was the latest, so its hang-up seemed to be | Until a load knows that it may keep a goodbye, its notes name the load that wrote it. To withhold the goodbye instead hid true hang-ups while the mailbox was down |

**Cost.** While the mailbox is down, a page hears of a hang-up no sooner than 0.8 s after its first socket.

**Limit.** A page that has heard of the later tab from nobody can't tell such a hang-up from a true one. That takes a new tab, and a mailbox that is down or has lost the record.
One of 27,250 fresh histories showed it: seed 804482, in which one file goes back without a word.
There the file takes the closing record of a replaced tab that hung up offline. Both live pages ignore it, but a new tab without storage believes it, and hangs up in its own name.

**Tests.** The first six of `clients/js/test/truth.test.mjs`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
