# Two faults of one leader held up new calls

Status: mended

**Found by** a tester, on real processes.

**How it showed.** Three idle sites had two relays each. Madrid's leader restarted, and 7 s later was cut off for 2.5 s. A call to Madrid waited 5.5 s. Calls between London and Paris waited 3.5 s, since their backups pass Madrid. The first fault alone cost 0.8 s.

**Causes.** A new leader waits 2.2 s for the edges' refreshes, unless it has its predecessor's list of the ledgers that are over half full. That list was missing twice.

| when | why |
|---|---|
| at the cut | The leader had had the lead back for 2 s. Its own ledgers were not yet whole, so it had sent no list, and the one before it had expired |
| at the return | While cut off, it had gone on sending lists. The last was still in its trunk, and came as the cut ended. Its successor took it for a rival's, so it gave up the lead at once, and marked its own last list as partial |

The second needs no earlier fault. Any leader that came back from a cut of over 1.5 s made new calls wait for 2.1 to 2.9 s.

**Fix.** A leader whose ledgers are not yet whole passes on the list that it has inherited, with half of its own allowance: it may grant a quarter of a ledger, the next an eighth, and so on. A ledger that was under half full so stays under its capacity, however many follow. A leader that is cut off sends no list.

On real processes and a busy machine, the longest wait of 80 calls fell from 5.5 s to 0.8 and 0.9.

**Options.**

| | |
|---|---|
| pass the list on unchanged | a third successor could fill the ledger and a quarter more |
| wait less than 3 s for a transit site | hides the wait from other sites only, and admits their calls without a backup |
| never hand the lead back | removes this story's first cause, but not that of two leaders that die in a row. Relays that have missed the news would also follow another leader for good |

**A wrong guess.** That the missing list was the whole cause. With only that mended, the wait at the cut fell to 0.95 s, and that at the return stayed at 2.85.

**Left.** A call still waits up to 1 s for each change of leader: 400 ms of silence, and its edge's next try. A relay of `6a4c57e6` ignores an inherited list, and waits as before.

**Tests.** `two_faults_of_one_leader_hold_up_new_calls_no_longer_than_one` and `leaders_that_follow_each_other_closely_grant_less_and_less`.
