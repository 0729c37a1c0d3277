# Up to twice as many calls were admitted as fit

Status: mended

**How it showed.** On a link with room for five video calls, seven to ten were admitted after every relay restarted, after both parties had been away for 45 s,
and while each site's leader was cut from its siblings. The first five were then cut to 50 kbit/s.

**Cause.** A ticket takes its reservation back without asking, but the leaders had forgotten it. After a restart they granted from 2.2 s, and callers
take up to 4.5 s to be counted again. An edge let a silent party's reservation go after 30 s, though the party may return for 60. And each leader of a split site granted the whole ledger.
Nothing then took the excess back.

**Fix.** See [what is surely free](../../../docs/design/routing.md#what-is-surely-free). A site that starts cold waits for its callers. A silent party's reservation lasts as long
as its ticket is good for it. Two leaders of one site find each other through another site, and each keeps to half. What can't be foreseen, such as a restart while the
parties are away, is mended afterwards: the calls that were admitted last give way.

Keeping reservations longer would have made another fault worse. An edge that was paused went on holding the bandwidth of callers that had left it, for 30 s, and new calls were refused
for that. It now asks the standby and the far edge, and lets go when the caller is found.

**What it cost.** A fleet is ready 1.7 s later. The bandwidth of a call that vanishes is idle for 74 s instead of 30. A split site admits nothing to a ledger that either side has half filled.
On 150 seeds of the first sweep, from 31,000,000, 5,280 calls were admitted where 5,344 had been: 1.2% fewer, counting the other fixes of that time. A simulated surge of 3,200 calls admitted 151 before and after.
With all later fixes for admission, those seeds admit 5,270: 1.4% fewer. The surge still admits 151, and a simulated herd all of its 1,200.

**Limits.** Pre-emption takes about two seconds, in which all calls on the link may lose video. Calls are ordered by the second of their admission, on their edges' clocks.
A site that is split three ways can be granted one and a half times, and one that hears no other site can't find out that it is split. Pre-emption then has to do the rest, once the split is over.

**Tests.** `relay/tests/stories/overbooking.rs`.
