# Bugs: Failover

## Open

- [When a full hub goes dark, the library's video often freezes, and once for a second](bug-a-dark-hubs-library-video-is-seen.md)
- [A dark site costs 1.4 s if the fallback site is far, and a relay there has just restarted](bug-a-far-fallback-that-has-restarted.md)

## Partly mended

- [The loss of a big edge degrades its siblings' own calls](bug-a-big-edge-fails.md)
- [A caller went back to the lossy edge that it had left](bug-a-caller-went-back-to-a-lossy-edge.md)
- [At the peak, nearly all callers of a site that goes dark hear a gap](bug-a-full-sites-outage-is-heard.md)
- [Media can stop when a busy site's only relay loses half, and its links are thin](bug-a-lone-lossy-relay-behind-thin-links.md)
- [Video stops while a site's only relay loses half of its packets](bug-a-lone-relay-loses-half.md)
- [A call whose issuer was removed is lost after an absence, or a restart of the fleet](bug-a-removed-issuers-call-is-lost.md)
- [A short stall of both its relays moved a caller onto a full link](bug-a-stall-of-two-relays-moves-a-caller.md)
- [A caller whose edge and standby are cut off together hears nothing](bug-an-edge-and-its-standby-are-cut-off-together.md)
- [One relay that grows slow silences calls for good](bug-calls-go-back-to-a-slow-relay.md)
- [Calls stay silent when parts of two sites are cut off together](bug-calls-stay-silent-in-a-cut-across-sites.md)
- [A site's last small relay degraded its own calls](bug-the-last-small-relay.md)
- [A call of two sites stays silent if the party that is to move can not](bug-the-party-that-was-to-move-could-not.md)
- [The tickets of a call that had hung up took its bandwidth back](bug-tickets-outlive-a-hang-up.md)
- [A site's two relays lose each other: both serve each WebRTC party, and calls over a long link lose half their audio](bug-two-siblings-apart-both-serve-each-party.md)
- [An edge's word that a rate was lowered cut the video of honest calls](bug-word-of-a-lowered-rate-cut-honest-calls.md)

## Mended

- [A backup that shares its primary's risk is kept for good](bug-a-backup-keeps-its-primarys-risk.md)
- [Calls are admitted with a backup through their primary's transit site](bug-a-backup-shares-its-primarys-site.md)
- [A big transit relay's sibling fell behind, and suspended calls](bug-a-big-transit-relays-sibling-fell-behind.md)
- [A call could not move to a relay whose key had changed](bug-a-call-does-not-learn-a-new-key.md)
- [A caller went back and forth between a lossy edge and one that was too far](bug-a-caller-flapped-between-two-edges.md)
- [At a fallback site, a change of rate cuts a call's video for good](bug-a-change-of-rate-away-from-home-loses-the-video.md)
- [A credential names only stopped relays](bug-a-credential-names-only-stopped-relays.md)
- [A drained relay turned away a party of a call that it was keeping](bug-a-drain-turned-away-a-restarted-party.md)
- [A caller falls back to a site that has no link to its measured home](bug-a-fallback-site-without-a-link-home.md)
- [A false alarm at the next site silenced calls within a site](bug-a-false-alarm-silenced-calls-within-a-site.md)
- [A home that is paused again and again stalls new calls at its fallback site](bug-a-flapping-home-stalls-new-calls.md)
- [A TURN client that had never met its peer reached the port's next owner](bug-a-hello-reached-a-ports-next-owner.md)
- [A link that loses all its gateways at both ends stays down](bug-a-link-loses-all-gateways-at-both-ends.md)
- [Media stops more often at a busy relay that loses half](bug-a-lossy-relay-stops-media-more-often.md)
- [A minting service that started while hosts were off took them for running](bug-a-new-minter-trusted-silent-hosts.md)
- [A pause in a handshake left a trunk that was never found dead](bug-a-pause-in-a-handshake-left-a-dead-trunk.md)
- [A relay that wakes delivers old leg states, and calls keep a stale video limit](bug-a-relay-that-wakes-delivers-old-leg-states.md)
- [An edge that returned made sound calls give way](bug-a-returning-edge-revoked-sound-calls.md)
- [A local call that rang as its site was cut off was neither admitted nor refused](bug-a-ringing-party-stayed-on-an-island.md)
- [A party can't resume after its edges have changed their lanes](bug-a-state-file-lacks-the-edges-ports.md)
- [A relay found a token void before its caller had shown its voucher](bug-a-token-was-found-void-before-its-voucher.md)
- [An overloaded relay found a dead neighbour late](bug-an-overloaded-relay-found-a-dead-neighbour-late.md)
- [An overloaded transit relay silences calls whose backup is idle](bug-an-overloaded-transit-relay-silences-calls.md)
- [In one full world, a call that begins as an edge dies is slowed by the failover](bug-call-begins-as-an-edge-dies-in-a-full-world.md)
- [Publishing relays before they were started could cut a link](bug-gateways-listed-before-they-run.md)
- [Legs on a late backup missed their link's return](bug-late-legs-missed-a-links-return.md)
- [Link state fed on itself, and a short pause left a half-idle fleet collapsed](bug-link-state-storm.md)
- [One repeated packet makes a later failover last over a second](bug-one-repeat-slows-a-later-failover.md)
- [When a site's private network failed, its calls went silent and its mail was cut off](bug-private-network-fails.md)
- [Probes for loss kept a site late](bug-probes-for-loss-kept-a-site-late.md)
- [A relay that had lost the other relays kept its callers, in silence](bug-relay-cut-off-from-relays.md)
- [Callers with slow last miles turned to a site from which they were not heard](bug-silent-at-a-fallback-site.md)
- [A hang of a thread that serves TCP went unseen](bug-threads-that-serve-tcp-were-not-watched.md)
- [Two relays that lose one link pass its packets to each other, and calls stay silent](bug-two-relays-passed-packets-to-each-other.md)
- [In a fleet of two sites, a cut of their link silences every call](bug-two-sites-stay-silent-when-their-link-is-cut.md)
- [Offers that nobody answered went ahead of media without end](bug-unanswered-offers-went-ahead-of-media.md)

<!-- Written by scripts/journal_index.py. -->
