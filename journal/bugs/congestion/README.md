# Bugs: Congestion

## Open

- [A congested link that has room stops media for up to 2.7 s](bug-a-congested-link-with-room-stops-media.md)
- [Video stops when a last mile narrows behind a deep queue](bug-a-last-mile-narrows.md)
- [Callers away from home keep a narrow link's queue full](bug-away-behind-a-narrow-link.md)
- [A crash overfills full links whose hosts stall](bug-full-links-on-late-hosts.md)
- [More than the excess leaves a congested link](bug-more-than-the-excess-leaves.md)
- [Video waits over a second for the news of a slower link](bug-news-too-slow-for-video.md)
- [A failover's replayed audio holds up the video of other calls](bug-replayed-audio-held-up-video.md)

## Partly mended

- [A fall in a link's MTU was taken for congestion](bug-a-fall-in-mtu-was-taken-for-congestion.md)
- [A halved link spoils all its calls when its edges are full](bug-a-halved-link-spoiled-all-its-calls.md)
- [One long message on a thin uplink stops audio, and may never arrive](bug-a-long-message-stops-audio.md)
- [After a link grew longer, its gateways held up media that would have been in time](bug-a-longer-link-held-up-fresh-media.md)
- [Behind a deep queue, audio stopped for as long as the link was narrow](bug-deep-queue.md)
- [One gateway's loss collapsed the estimate of a whole link](bug-estimate-collapses.md)
- [Late hosts still kept each other late](bug-late-hosts-kept-each-other-late.md)
- [A link that is slow and lossy is taken for a narrow one](bug-slow-and-lossy-taken-for-narrow.md)
- [Video that got through was stopped for another call's burst](bug-video-that-got-through-was-stopped.md)

## Mended

- [A short stall of a site's only relay cost a call its video](bug-a-lone-relays-stall-cost-video.md)
- [Video stays at the minimum for as long as its sender is muted](bug-a-mute-holds-the-circuit-breaker.md)
- [A paced replay cut video for a second](bug-a-paced-replay-cut-video.md)
- [A short queue was measured far too low, and audio was dropped for it](bug-a-short-queue-was-measured-too-low.md)
- [A queue on the way in made a trunk spin, and send a probe at every turn](bug-a-trunk-spins-behind-a-queue.md)
- [Calls were granted a link that was known to be too narrow](bug-granted-a-link-known-to-be-narrow.md)
- [A fleet that started together on tight processors did not come up](bug-late-hosts-measured-each-other.md)
- [One slow host limits a link for all its gateways](bug-one-slow-host-limited-a-whole-link.md)
- [On a host that does NAT with no checksum offload, every run of datagrams was lost](bug-runs-of-datagrams-had-bad-checksums.md)
- [A starved relay took its own lateness for congestion](bug-starvation-taken-for-congestion.md)
- [Two lanes set and lifted one limit without end](bug-two-lanes-argue-over-a-limit.md)
- [Video stops for good after a short dip of a last mile, if there is little audio](bug-video-stays-off-after-a-dip.md)

<!-- Written by scripts/journal_index.py. -->
