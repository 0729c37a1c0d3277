# No relay drops the only copy

Code: `core/floating`, above all `holder.rs`, `appointee.rs`, `heir.rs` and `lineage.rs`. [The design](../../../docs/design/floating-addresses.md#no-relay-drops-the-only-copy) has the rules.

## The problem

A tester lost every allocation of an address in three ways, each with one fault or none: [a move to another line of `hosts`](../../bugs/floating/bug-a-move-to-another-line-ended-all-calls.md),
[a cut between siblings](../../bugs/floating/bug-an-empty-term-won-after-a-cut.md), and [a crash as the address came home](../../bugs/floating/bug-a-crash-at-a-homecoming-lost-every-call.md).

20,000 histories had passed. Their faults overlap, so some losses are right, and their judge excused every term that began empty. It checked that a term has what it inherited, and never that it inherited.

So we added a second kind of history (`tests/histories/records.rs`). It has one piece of an operator's work: a return, a stop, a drain, or a move whose directory comes late.
It adds one fault: a cut between two siblings, or a kill from 10 µs to 0.5 s after a change of roles. Hooks take up to 740 ms. Nothing excuses a lost client, an empty term, or a gap of 1 s.

## A successor that dies

The holder has lost the address, and its heir is silent. It can't tell whether that has answered any client.

| option | result |
|---|---|
| Go on with the records anyway | No. A port that the successor released and granted again would get another user's media |
| The successor answers nobody until a sibling knows of its term | It leaves the time in which the next heir is filled |
| **The heir promises to keep its holder as its first heir** | Chosen. The holder is then an heir like any other, whose copy is whole for as long as it would have heard a notice |

The promise is explicit, since 0.3.0 makes none. The holder begins a new term, and skips a number, because the successor may have resumed the calls with later epochs.
This rests on the heirs' old assumption, and on no new one. It fails only if a filter parts the two during a slow move. They then fight until it ends.

A new holder with a claim under way used to need its heir's word for the lease, so it could not keep a former holder that might be dead. An unbroken tenure since its term began now does as well.

## A change of heir

| option | result |
|---|---|
| Dismiss, and then fill, as before | No heir for up to 0.2 s with 4,000 allocations |
| Fill, and make both ready | Under a filter, the one that lands later has old records and trusts its floors |
| Fill, dismiss, and then tell the new one | No heir for a round trip, or for as long as the old one stalls |
| **Fill, and let the new one be ready once the old one says that it has left** | Chosen. The holder is not needed for that step |

## An empty term

Two terms with no common source are compared by the age of their *lineage*. "Began empty" would not do, since a site's first term did too. Nor would the count of records, which changes while reports are on their way, so that both could give way.
The younger gives way only to a relay that can go on, and whose clients were served within 30 s. Ages within a second are equal, and the old rule then decides.

## What the new histories found

With the rules above, 13 of the first 800 broke a promise.

| found | mended by |
|---|---|
| The heir died just after its claim, and its promise was still waiting for the next report | It reports at once |
| With two routers the holder claimed one back, and got the address again with no lease and no word from its dead heir | That too makes it the presumed heir |
| The holder withdrew its request while the heir's hook ran, and the two fought | An heir goes on claiming until its hook is over |
| A spare that was cut from the holder took the address for vacant, though it heard the heir | A ready heir shows that the address is served |
| A holder with no lease, whose probes came back from one router, wanted a word of its heir from the future | It asks for one from the present |
| In a cut, the holder took back the first router while the heir got the second. Both gave up in the end (1 of 2,500) | A holder does not claim while its heir is silent |
| A holder took its address back from a stray claim, and its heir claimed as well (1 of 2,500) | The heir gives it a second |
| The holder passed the title and ended its term, and the heir died before the second router had turned (1 of 3,200) | That too makes it the presumed heir |

5,100 new seeds then broke no promise. The older histories, whose faults overlap, broke none in 8,100 over these steps.

A tester then found that [a hook of over a second](../../bugs/floating/bug-a-cut-with-a-slow-hook-loses-allocations.md) still lost what was granted during a cut. These histories had stopped at 740 ms.
With that mended, 1,200 new seeds of this kind and 3,200 of the older broke no promise.

Each rule was then taken out in turn, and a story failed each time: the former relays, the wait for a hook, the lineages, the presumed heir, the kept holder, and the change of heir. The 40 random histories that CI runs caught two of the six.

## The same script, with and without moves

`core/turn/tests/stories/overlay/handover/twins.rs` plays one random script on real TURN servers twice, and moves the address in two steps of five in one of the two worlds. Clients allocate, refresh, permit, call, talk and wait for timers. They must get the same answers, packets and endings.
It held on 158 seeds. It has one worker, no queue on a last mile and no ICE, and its lease is played by the world. So it does not replace the stories of those. It has not been shown to catch a bug.

It differed twice, and both times the test was at fault. Its packets were exact copies, which a server drops and its heir does not know. And the world gave two terms one random seed, so that they numbered their packets alike.

## Cost

A report has three more fields, an appointment one, and each standing one. 0.3.0 skips them, and the old rules then apply between the two.
A fleet of 0.3.0 was upgraded under calls, with a kill of each version on the way (`floating/rolling.py`). It lost none of 852 allocations by ARP, and none of 488 with a hook.

With a hook, requests wait 1 s when an heir dies, and not 0.4 s.
