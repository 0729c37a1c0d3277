# A page that keeps its own call

With only an edit of the description, Chromium [outlives its edge](../../../docs/use/webrtc.md). Four things were still missing. The app needed
its own signalling, with no promise. Chromium forgets an edge that is down for over 15 s. Firefox never follows a standby. And the
page could not tell why a call had failed. `clients/js` is the answer, and [pages.md](../../../docs/use/pages.md) has its figures.

## Where call control lives

| option | why, or why not |
|---|---|
| A data channel | It can't carry the offer that makes it, and it dies with a reload |
| The edge runs the library's caller for the page, as for TURN | The edge would hold the call's secret, so it could swap a fingerprint. The cursors would die with it |
| The caller in WebAssembly | One implementation, but a build step and a second cipher in every page |
| **The page keeps numbers and cursors, and relays pass sealed bytes** | Chosen. Relays keep nothing, so any edge will do. It costs a second implementation, of 400 lines |

Only the last was built. It leaves out the library's handling of a party that restarts without state, which is the library's
hardest part, and says so in its limits. In virtual time, with 15% of messages lost, 15% repeated, and 5% each altered, renumbered or reflected, and with
reloads and absences, 200 seeds of 200 delivered every message once and in order.

## Firefox

It moves only by an ICE restart. That needs no signalling, since the far end of ICE is ours: the page sets the old description again, with
a longer ufrag. The candidates that it would move to never hear its checks, so they would hold no ticket, and the move would be a new call that could be refused.
So the page keeps a socket to two of them, and asks them to stand by.

A killed relay's socket closes at once. After a silent failure the page must wait for 270 ms without audio, and the other party hears that silence too.
These are the gaps when an edge is paused, between London and Sydney:

| | trials | median | longest |
|---|---|---|---|
| both parties move, and their new edges must find each other | 24 | 385 ms | 942 ms |
| a party waits longer if its edge says that it still hears it, so only one moves | 24 | 639 ms | 685 ms |
| **and the relay that stands by is named as the standby**, so the far party's media is there already | 8 | 390 ms | 417 ms |

The second step uncovered a fault that the needless moves had hidden. An edge that was cut off never learned that it had been replaced, because Firefox no
longer checked it. A party that went back there had gaps of 1 to 3 s. Now a request to stand by makes such a relay ask the other candidates.

## What we got wrong

- **We gave the browser all its candidates at once.** It takes whichever answers first, and a London call began in Paris. Now it starts with one
  site's, and the mechanism that renews forgotten candidates adds the rest.
- **We assumed that any browser would shake hands again when the other page was reloaded.** Firefox takes the new fingerprint, stays `connected`, and
  hears nothing. It needs a new connection, which only the app can make: hence the option `newConnection`.
- **The new connection was then blamed for the old one's silence.** It restarted ICE in the middle of its handshake, and 4 reloads of 24 never connected.
  Two guesses at the cause were wrong. Now a silence counts only on a connection that has carried media: none of 24 failed.
- **A forged token took 8 to 38 s to be refused, or more.** The relay closed the socket with data unread, which resets the connection and can lose the close code,
  and the page waited for that code from every edge. The test passed, because it allowed 45 s. Now the relay reads on, two edges
  are enough, and it takes under 0.5 s. The test has a limit.
- **The first message waited for a timer.** In a hidden Firefox tab that took a second, and a refusal between London and Sydney took 2.0 to 2.2 s.
  Sent when the socket opens, it takes 1.1 to 1.2 s.
