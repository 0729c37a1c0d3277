# The dashboard and the calling example, in a browser

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

`bf85ed7c`, in Chromium, tried as a new user would. None of these has a script yet.

## The dashboard and the records

1. **A record blames a healthy overlay, and misses a gap of 16 s.** In the example, Ada calls Bob. After 12 s Bob leaves the page for 15 s, and returns. Hang up, and look the call up. No fault.
   Expected: a gap of about 16 s, blamed on Bob's page. Got: "Unusable, because of the overlay"; Ada's audio reads "29 ms, 0%", and the worst gap is 1,053 ms.
   All 5 calls with an absence of 8 to 31 s blamed the overlay. Absences of 4 to 16 s showed gaps of only 0.56 to 1.05 s. The page kept its edge, so this is wider than [the known miss of a reload's gap](reloads-freezes-and-slower-links-as-a-user.md).
2. **A lossy link is shown as healthy.** In the demo, press **Lose 10%** on a link that no call uses. Three times it stayed "up" with 0 to 2% loss, and the overview said "All is well".
   Another showed nothing for 13 s, and then flickered until 22 s after the fault. With too few samples, say so in place of 0%.
3. **A slow link is announced as recovered.** Add 80 ms to a link for 170 s, and black out one of its sites for 5 s. The feed says "3 links of london returned to full use" beside the trouble "80 ms slower" (2 of 3).
   **Add 80 ms** alone gave "returned to full use" and "came back, on trial" in one second, 9 s before full use.
4. **A dashboard server that hangs is never noticed.** Pause its process, and black out a site: "All is well, 8 relays ready" for all 55 s. Requests have no time limit.
5. **A search for a site or a relay leads to no call,** though `dashboard.md` says that it shows "its paths and records". `london/99`, which does not exist, opens London.
6. **The story names the wrong move at a second kill.** Kill a call's edge, and then its new edge: "moved to new-york › miami › london", though London is dark.
7. A record can say "The call goes on" 15 s after the hang-up. A user's list of calls does not refresh. A double click on **Call** ends the call.
   At 1366 by 657 the demo's sentence about the gap and **Hang up** are off the screen, and the legend covers Sydney.

## The calling example

8. **A chat line is shown as sent, and never arrives.** Bob reloads on a connection with 300 ms of delay. Meanwhile Ada sends a line and hangs up. Bob sees "Call ended" and no line. See [the same loss in rooms](../bugs/pages/bug-a-room-lost-acknowledged-messages.md).
9. **Without a microphone, a reload silences the call for good.** Refuse the microphone, answer, and reload. The page says "Connected", its audio element stays paused, and the other side says "Reconnecting…" for over 75 s.
10. **A tab that is closed while it rings.** If it is the caller's, the callee still rings, and answering gives "Connecting…" for 45 s. If it is the callee's, the caller rings for 120 s. The README says `unavailable` after 5 s.
11. **A second caller is not told "Busy".** Ada and Carol both ring Bob, who answers Ada. Carol rings for 120 s.
12. **Coming back after closing the tab** gives "Answered on another device", and "Busy" for a minute. In a room, **Add** then fails with no word, as it does for a member or after the backend's restart.
13. **Wrong words with a third person.** "Carol · Declined" stays while Carol is in the call. When Bob has left and Carol hangs up, Ada is told "Bob · Call ended".
14. At 1366 by 657 incoming chat is below the fold, with no sign. The last call's chat stays under a later call's outcome. With the minter hung, **Call** shows nothing for 10 s.

## Held

The gap that the demo shows at an edge's kill matched the page's own in five calls. Over 200 chat lines through 16 quick reloads came once and in order. A third and a fourth person joined, reloaded and left.
