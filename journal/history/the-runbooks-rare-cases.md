# The runbook's rare cases

These still hold. They were moved here to keep [the runbook](../../docs/operate/runbook.md) short.

## Alerts

The rules are in [deploy/alerts.yml](../../deploy/alerts.yml).

| alert | look at | do |
|---|---|---|
| MeshlineRelayDown | `meshline status SITE`, then its log | Start it: it needs only its configuration and keys, and catches up with the directory by itself. If those are lost too, `meshline join --replace`, [its `chown`](../../docs/operate/deploy.md#4-add-a-host), and `meshline publish` once it runs. If it stays `starting`, check its UDP ports, its `publishers`, and that [enough other relays run](../../docs/operate/directory.md#after-a-start). |
| MeshlineLinkDown | `meshline route A B`, and B to A | Calls go round. Check the firewall in both directions, for every lane's port, then call the carrier. |
| MeshlineNearlyFull | `ledgers` in `meshline status --json SITE` | Add relays, or buy capacity and raise it in the directory. |
| MeshlineRefusingCalls | the same, and what is down | Admitted calls are safe. Relays that [reach fewer than half of the voters](../../docs/operate/directory.md#after-a-pause-or-a-cut) start none. A relay that is short of processor time logs "takes no new calls", or "drops some video" if it has run out: give it lanes. Raising a capacity beyond what is real trades refusals for bad calls. |
| MeshlineDroppingMedia | `late` or `stranded`, and `meshline route` | `late`: a path near 400 ms, a stalled host, or [a clock that was wrong](../../docs/operate/runbook.md#a-clock-was-wrong). `stranded`: a site that nothing reaches. |
| MeshlineFailuresAreFelt | the [records](../../docs/operate/records.md) that have a `blame`, from `meshline trace --log FILE...` | If they blame the overlay, look for a relay that is short of processor time, or a link with no near way round. If they blame last miles, the fleet is not at fault. |
| MeshlineRelayOverloaded | [the lanes' metrics](../../docs/design/overload.md#watching-it), steal time, `net.core.rmem_max` | Lower its `mbps` or `packets_per_s`, and add relays. |
| MeshlineMailboxFailing | the store's log and disk | Media is unharmed, and calls that were under way still pass messages. Parties that join get none until it is back, and calls end unsettled. |
| MeshlineMailboxUnreachable | `meshline status`, for the relays that the directory lists as that cell's `proxies` | Start one, or reconnect it. Until then it is as if the store were down. If they run, have Prometheus scrape them. |
| MeshlineCellInDoubt | the stores' and proxies' logs, for `may have lost mail` | Run `meshline renew --wait`, and give the backends the new directory. Until then mail flows, but [parties get an error](../../docs/operate/mailbox.md#a-store-that-has-lost-mail). |
| MeshlineTokensUndated | the backends | Have them put [`since`](../../docs/operate/mailbox.md#retention) in every token. |
| MeshlineStoreOut | each store's log, or its gate's port | One more fault would stop the cell. Start that store, or [do what its log says](../../docs/operate/mailbox.md#when-it-stays-down). Restart no other meanwhile. |
| MeshlineReloadRejected | `meshline status` gives the reason | Fix its file or its disk, or publish a better directory, before anything restarts that relay. |
| MeshlineDirectoryBehind | `meshline status SITE`: its directory and its trunks | It is cut off, or has refused the directory. `meshline publish --to` its admin URL gives it a copy directly. |
| MeshlineDirectoryForged | its log names the neighbour | That neighbour has another `publishers` key, or [was stolen](../../docs/operate/runbook.md#a-stolen-relay). |
| MeshlineSecretsDisagree | its `fleet_secret_files` | Give it the fleet's secret. Until then, calls that fail over to it must be admitted afresh. |

Counters are named `meshline_LAYER_NAME_total`, and each is explained where it is counted:
[relay](../../crates/core/forward/src/observe.rs), [trunk](../../crates/core/trunk/src/lib.rs),
[calls](../../crates/runtime/daemon/src/records/mod.rs), [ICE](../../crates/core/ice/src/lib.rs), [socket](../../crates/runtime/daemon/src/lanes/mod.rs), [TURN](../../crates/core/turn/src/counters.rs) and [mailbox](../../crates/runtime/mailbox/src/frontend.rs).

## A clock was wrong

If two relays' wall clocks differ by less than their link takes one way, they count packets in one direction as older by that much. They ignore a larger difference.
A path that this puts over 380 ms gets no new calls, and one over 400 ms carries nothing.
They go by the clocks as they are now, and also as they first agreed. That is usually how they were when the relays started, plus all slewing since.

| What happened | Do |
|---|---|
| The clock was a little wrong, and has been slewed right | Nothing. |
| It was wrong by a second or more, and has been stepped right | Nothing. |
| It was right, was stepped wrong, and has been stepped back | Nothing. |
| It is right now, and its steps since the relay started add up to less than a second, but not to nothing | [Restart that relay](../../docs/operate/runbook.md#changing-the-fleet). If several hosts were stepped together, restart each. |
| It was stepped nearly right, and later stepped right | The same. |
| It is kept right by steps alone, as by `ntpdate` from cron | Use a time service that slews, and then restart the relay. Otherwise each trunk overstates ages again and again, by up to its link's delay. |

## Rarer changes

| to | do |
|---|---|
| replace one of a cell's last two proxies | List a new relay at one of the cell's sites in the same run, before you stop the old one. Publish, start it, and publish again |
| change a relay's lanes | Stop it, publish [its new `lanes`](../../docs/design/lanes.md#changing-a-relays-lanes), copy that `directory.toml` beside its configuration, and start it. In a fleet of one or two, publish first |

## Backing up a cell

A cell needs no backup to outlive the loss of one disk, and a backup has only the mail that waited when it was taken. If you keep them:

1. Stop one store, copy its whole `data_dir` with `tar` or `cp -a`, and start it. Leave its `witness` file out.
2. Wait until it says `serving` before you do the next. One store's backup is enough for a restore.

A snapshot of a running store's file system (LVM, ZFS, a cloud volume) is as good, and needs no stop.
**Don't copy a running store's files.** Its database changes meanwhile, so a large one is likely to be torn. The gate [makes what it can of such a copy](../../docs/operate/mailbox.md#backups-of-running-stores), which may be nothing.

**To restore,** stop all three stores, move each `data_dir` away, put back the backups that you have, start all three, and run `meshline renew`. Calls from before get the mail that is there, and [are told](../../docs/operate/mailbox.md#a-store-that-has-lost-mail) that some may be lost.
If only one disk is gone, restore nothing: start that store empty.

## Stolen keys

A stolen publisher's key can give relays of 0.2.0 a serial that nothing can follow. A relay that has taken one needs a restart, with a good directory beside its configuration.
If all have, `meshline publish --serial N --sign-only --after-theft` makes one. Without `--after-theft` it keeps the denials and removals that running relays show, the thief's too.

In a fleet of one or two, `join --replace` exits with 1, and only `meshline publish` lets the relay in, once it runs.

If it is a cell's proxy, `meshline fleet` may refuse, and **it is then still listed.** Take it out of the cell's `proxies` in `fleet/directory.toml`, and try again.
For the one-file mailbox, publish `retiring = true`, and then delete that `[[cell]]`.

Calls that the thief forged end with that, if [`signed_ufrags`](../../docs/use/webrtc.md#the-credential) and [`signed_names`](../../docs/use/turn.md#signed-names) are on. Any that it began with real credentials [go on](../../journal/bugs/security/bug-a-thiefs-calls-outlive-its-removal.md) until you deny them. Then replace what it held:

| it had | with which the thief can | so |
|---|---|---|
| the fleet secret | forge tickets, and pass for WebRTC parties | [rotate it](../../docs/operate/runbook.md#rotating-keys) |
| `turn.secret` | make TURN passwords | [rotate it](../../docs/use/turn.md) |
| `metrics.key` | read metrics, which name no caller | replace it, also in Prometheus |
| a cell's certificate | read and delete that cell's encrypted mail | firewall the stores against it, add [a new cell](../../docs/operate/deploy.md#a-cell-for-the-mailbox), and retire this one |
| a TLS certificate | pass for it to web pages, or for all if it is a wildcard | revoke it |

## The list of hosts

`meshline fleet` makes only the changes that you have made in `hosts` since its last run, which it notes in `fleet/hosts.applied`.

| since then | `meshline fleet` |
|---|---|
| a line or an option changed | makes that change, and prints it. Until that is published, putting the line back undoes it |
| the directory changed | keeps that, and says where `hosts` differs |
| both changed one setting, differently | refuses, until they agree |
| a host's name has another address | keeps the first. To move a relay, edit its `address` |
| `hosts` went back to an older copy | refuses |
| `hosts.applied` was lost | refuses each difference, until a run has had none |

The command writes a serial in the first line of `hosts`, by which it knows an old copy. A list without one is judged by its date.
Sites' `neighbours` and `spread` follow their positions and capacities, unless you have edited them. Delete a list to have it chosen again.
