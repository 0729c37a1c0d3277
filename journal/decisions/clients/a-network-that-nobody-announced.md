# A network that nobody announced

Code: `clients/js/src/networks.js`.

**The problem.** libwebrtc gathers candidates only when ICE begins. A phone whose cellular network came up after that, and whose app did not call `networkChanged()`, lost 0.9 to 1.1 s when its Wi-Fi faded, and [once 3.03 s](one-way-to-join.md#phones). The aim is under 0.5 s.
The package noticed the silence after 0.27 s, and only then restarted ICE. We took the longer gaps for a second restart, 2 s later. A capture showed that [the relays add that time](../../bugs/pages/bug-a-restart-on-a-new-network-sometimes-costs-a-second-more.md).

| option | why or why not |
|---|---|
| Restart sooner | The overlay's own repairs take up to 250 ms, and the restart itself took 0.7 s |
| Restart ICE every few seconds | Each gives up the standby's pairs for a while |
| `continualGatheringPolicy` | It is no part of the standard, and could not be tried here. An app may still set it |
| **Gather on a second connection every 2 s, and restart ICE if that has an address which the call's lacks** | It uses only the standard's interface, and sends no packet. The restart then comes while the old network works, which costs nothing |

Pages do not do this. A browser allows a page only so many connections, and may hide its addresses.

**The first form was wrong.** It compared each look with the one before. A network that came up between the call's own gathering and the first look was then never news: that trial lost 2,284 ms. The call's own description is now what a look is compared with.

**Cost.** In libwebrtc under Node, 1,800 looks, as in an hour's call, took 3.4 ms of processor time each. Memory grew by 17 MB, and no file stayed open. It was not run on a phone.

| Wi-Fi goes, and cellular is up | gap in ms, before | now |
|---|---|---|
| since later, and the app has not said so | 936 to 1,120, and once 3,030 | 143 to 223, in 4 |
| only then | 1,111 to 2,027 | 1,051 to 2,081, in 4 |

**What is left.** The second row misses the aim. On Linux libwebrtc looks for interfaces every 2 s, and no connection can use one sooner. The same goes for a network that came up in the last 4 s.

**Tests.** `networks.test.mjs` in virtual time. In the long form of `pairs.mjs`, the limit for "later, unsaid" is now 500 ms, and was 3,000.
