# The runbook, followed by hand

Someone who wrote none of the code followed [deploy.md](../../docs/operate/deploy.md) and [the runbook](../../docs/operate/runbook.md) to the letter, at `2cbbbe1`.

Each host had its own network namespace, `/etc/meshline` and `/var/lib`. There was no systemd, package, `ssh` or DNS: each unit's command line ran as the user `meshline`, with `/etc/meshline` read-only.
Four library calls with messages and two WebRTC calls went on throughout. Mail was left before each procedure, and collected after the crash of an edge, or the restart of every relay in turn, that followed it.
A few procedures had no such fault, as where only one relay was left.

| fleet | procedures | result |
|---|---|---|
| three hosts | deploy.md's five steps, a cell, a certificate and its renewal, the stores' restart | nothing was lost |
| begun by `enrol`, with one to three relays | a relay's key, a removal, a stolen relay, a stolen one-file proxy | [a crash after a change of key silenced the calls](../bugs/failover/bug-a-call-does-not-learn-a-new-key.md) |
| five relays and a cell | restart; adding and removing a relay, a proxy and a site; lanes; a capacity; an undo; a newer directory | nothing was lost |
| the same | a relay without its state, or its keys; a change that is not confirmed; `--serial`; retiring a cell | nothing was lost |
| the same | denials; the issuer's, the publisher's and a relay's key; the admin secret; the fleet secret | nothing was lost |
| the same | a stolen relay and a stolen proxy, and all the secrets that they had | nothing was lost; [two WebRTC calls had gaps of over a second](../bugs/webrtc/bug-a-webrtc-party-swings-after-a-removal.md) |
| the same, and one with a mailbox of one file | an upgrade from `84367a9`: stores, and then relays, one at a time | no call ended. The older library collected its mail, and ended unsettled. [The newer one lost it](../bugs/call-control/bug-parties-of-two-versions.md) |

No confirmed denial was undone. The waits of a day were not kept: the old issuer was removed at once, and credentials lasted 100 s while the fleet secret was rotated. One that was minted before that rotation still connected 70 s into it.
No web page was opened, and no firewall was set up.

## What the runbook lacked

Each of these is mended there, and the procedure was followed again.

- `meshline fleet` refuses to remove one of a cell's last two proxies, and the runbook had that relay stopped first.
- After the fleet secret was rotated, `meshline mint` still used the old `fleet/ice.key`, and its WebRTC credentials did not connect.
- After the TURN secret was replaced, a relay that joined was given the old one.
- `join --replace` refuses a line that has `keys=`, as that of a host which joined does.
