//! Fast reroute: detours round a suspect, failed or congested link, and redirection from a dead edge to its standby.
//!
//! They cover the time until the ingress edge hears of the failure, and need no signalling.

use trunk::LinkId;
use wire::{Address, Header, Instant, Kind, LIFETIME, Leg, Location, Path, SiteId, Span, TrafficClass};

use super::drops::Fate;
use super::{Packet, Switch};
use crate::links::{DETOURS, Link, USABLE_AGE};

/// The most that a failure's replays may add to a link's queue of admitted video.
const LONG_QUEUE: Span = Span::from_millis(90);

/// The least gain for which a frame takes a way on which nothing is reserved for it.
const SHORTCUT: Span = Span::from_millis(8);

impl Switch<'_> {
    /// Sends a packet round the link to `next`: on its own backup, where bandwidth is reserved for it, or else in a
    /// protection class on one of the quickest other paths.
    #[cold]
    #[inline(never)]
    pub(super) fn detour(&mut self, now: Instant, packet: Packet, next: SiteId) -> Fate {
        if packet.header.kind.is_media() && !self.view.policy.makes_detours() {
            return Fate::Stranded;
        }
        let turned = match packet.header.to {
            Address::Caller(leg, at) if at.edge.site == next && !packet.header.is_pinned => {
                self.copy_elsewhere(now, packet, leg, at)
            }
            _ => Fate::Stranded,
        };
        turned.max(self.go_round(now, packet, next, packet.sent_at.at + LIFETIME))
    }

    /// Sends a copy to where a caller would fail over, since the link to its site is silent and the site may be dark.
    /// That is its standby, if at another site, or else its fallback relay. One silent link has most likely failed
    /// alone, so the fallback relay then gets only audio, which costs little. The rest waits for a second silent link.
    fn copy_elsewhere(&mut self, now: Instant, packet: Packet, leg: Leg, at: Location) -> Fate {
        let site = at.edge.site;
        // With no way round, the copy would add to the load of the only link, which may merely have grown slow.
        let is_urgent = packet.header.kind == Kind::Audio
            && self.links.get(site).is_some_and(|link| link.is_unheard(now, self.neighbours))
            && self
                .links
                .way_round(self.view, site, site, 0)
                .is_some_and(|it| self.view.table.delay(&it) < USABLE_AGE);
        let fallback =
            || Some(Location { edge: self.view.directory.fallback_relay(site, leg.call)?, standby: None });
        let elsewhere = match at.turned().filter(|turned| turned.edge.site != site) {
            None if packet.header.detours > 0 || is_urgent => fallback(),
            turned => turned,
        };
        let (Some(elsewhere), Some(mut packet)) = (elsewhere, packet.diverted()) else {
            return Fate::Stranded;
        };
        // From this site the copy would cross the same link, and pass no shaper.
        if elsewhere.edge.site == self.view.me.site
            && self.links.get(site).is_some_and(|it| it.is_behind_a_queue(now))
        {
            return Fate::Stranded;
        }
        let Some(path) = self.links.way_round(self.view, elsewhere.edge.site, site, 0) else {
            return Fate::Stranded;
        };
        let to = Address::Caller(leg, elsewhere);
        (packet.header, packet.via) = (Header { to, path, backup: None, ..packet.header }, self.view.me);
        self.step(now, &packet)
    }

    /// Sends a packet round a link that is only congested, if that is sure to be better than crossing it.
    #[cold]
    #[inline(never)]
    pub(super) fn relieve(&mut self, now: Instant, packet: Packet, next: SiteId) -> Fate {
        // Video that stays gets only the bandwidth that others leave. Audio keeps its priority, which is no help if all
        // calls are being shed, or if there is too much audio.
        let is_doomed = packet.header.class == TrafficClass::Video
            || self.links[next].diverts(99)
            || self.neighbours.endpoint.has_waiting(LinkId::to_site(next), TrafficClass::Audio);
        let backup = packet.header.backup.filter(|backup| self.is_open(&packet.header, backup));
        let backup =
            backup.filter(|backup| is_doomed || self.view.planner().may_step(&packet.header.path, backup));
        let by = packet.sent_at.at + USABLE_AGE;
        match (backup, packet.diverted().filter(|_| self.view.policy.makes_detours())) {
            (Some(backup), Some(packet)) => self.send_round(now, packet, backup, by),
            // Without a reservation it may be dropped further on, which is a gain only for one that would be
            // dropped here.
            (None, Some(_)) if is_doomed => self.go_round(now, packet, next, by),
            _ => Fate::Stranded,
        }
    }

    /// Sends a copy of a packet on its own backup, if that starts here.
    #[cold]
    #[inline(never)]
    pub(super) fn copy_to_backup(&mut self, now: Instant, packet: Packet, next: SiteId) -> Fate {
        let packet = self.with_shortcut(now, packet, next);
        let backup = packet.header.backup.filter(|backup| self.is_open(&packet.header, backup));
        match backup.zip(packet.diverted()).filter(|_| self.view.policy.makes_detours()) {
            Some((backup, copy)) => {
                self.send_round(now, copy.demoted(), backup, packet.sent_at.at + USABLE_AGE)
            }
            None => Fate::Stranded,
        }
    }

    /// The packet with the quickest way round `next` in place of its backup, if it is of the first frame of an onset.
    ///
    /// That frame ends the gap. A backup is chosen for its free capacity, and may be much longer. The later frames take
    /// it all the same, which is a second and shorter gap.
    fn with_shortcut<'a>(&mut self, now: Instant, mut packet: Packet<'a>, next: SiteId) -> Packet<'a> {
        let is_first = self.links.get(next).is_some_and(|link| link.onset.is_first_frame(now));
        if is_first
            && packet.header.kind == Kind::Video
            && let (Some(backup), Some(&to)) = (packet.header.backup, packet.header.path.sites().last())
            && let Some(quickest) = self.links.way_round(self.view, to, next, 0)
            && self.view.table.delay(&quickest) + SHORTCUT < self.view.table.delay(&backup)
            && self.view.planner().welcomes(&quickest)
            && !self.starts_backlogged(&quickest)
        {
            packet.header.backup = Some(quickest);
        }
        packet
    }

    /// Tries the packet's backup, and then other detours. Media is sent only if it would reach the far site `by` then.
    fn go_round(&mut self, now: Instant, packet: Packet, next: SiteId, by: Instant) -> Fate {
        let Some(mut packet) = packet.diverted() else { return Fate::Stranded };
        if !packet.header.class.is_admitted() {
            packet = self.with_shortcut(now, packet, next);
        }
        let own = packet.header.backup.filter(|backup| self.is_open(&packet.header, backup));
        let mut last_resort =
            own.filter(|own| packet.header.class > TrafficClass::Video && self.starts_backlogged(own));
        let mut fate = match own.filter(|_| last_resort.is_none()) {
            Some(backup) => self.send_round(now, packet, backup, by),
            None => Fate::Stranded,
        };
        let packet = packet.demoted();
        let to = packet.header.path.sites().last().copied().unwrap_or(next);
        let first = packet.flow() as usize / 7 % 2;
        for variant in [first, 1 - first].into_iter().chain(2..DETOURS) {
            fate = fate.or_else(|| match self.links.way_round(self.view, to, next, variant) {
                Some(path) if packet.header.kind == Kind::Video && self.starts_backlogged(&path) => {
                    last_resort.get_or_insert(path);
                    Fate::Stranded
                }
                Some(path) => self.send_round(now, packet, path, by),
                None => Fate::Stranded,
            });
        }
        fate.or_else(|| last_resort.map_or(Fate::Stranded, |path| self.send_round(now, packet, path, by)))
    }

    /// The class in which a packet waits for the link to `next`.
    ///
    /// Admitted video on a full link leaves a tenth of it free, in which a failure's backlog would expire. So detoured
    /// video shares the class of admitted video, for as long as the link's queue is short. So does the audio of a
    /// call that has given way, which its edge marks as detoured.
    ///
    /// Video at the minimum rate has the class of audio. But a WebRTC party's frames may still be of the old size, and
    /// would crowd audio out, so they wait just behind it.
    pub(super) fn class_on_link(&self, header: &Header, next: SiteId) -> TrafficClass {
        match header.class {
            TrafficClass::Audio if header.is_pinned && header.kind == Kind::Video => {
                TrafficClass::AudioProtection
            }
            TrafficClass::VideoProtection if header.detours > 0 && !self.is_backlogged(next) => {
                TrafficClass::Video
            }
            class => class,
        }
    }

    #[inline(never)]
    fn is_backlogged(&self, next: SiteId) -> bool {
        let even_share =
            |link: &Link| link.capacity / ((link.active_siblings() as u64 + 1) * self.view.lanes());
        let long = self.links.get(next).map_or(0, |link| even_share(link).bytes_in(LONG_QUEUE));
        self.neighbours.endpoint.queued_bytes(LinkId::to_site(next)) > long
    }

    fn starts_backlogged(&self, path: &Path) -> bool {
        path.sites().get(1).is_some_and(|&next| self.is_backlogged(next))
    }

    fn send_round(&mut self, now: Instant, mut packet: Packet, path: Path, by: Instant) -> Fate {
        if packet.header.kind.is_media() && now + self.view.table.delay(&path) >= by {
            return Fate::Late;
        }
        (packet.header.path, packet.header.backup, packet.via) = (path, None, self.view.me);
        let fate = self.step(now, &packet);
        self.out.counters.detoured += u64::from(fate.is_sent());
        fate
    }

    /// Sends a packet to its caller's standby instead of its edge. A pinned one only goes that way to its edge.
    #[cold]
    #[inline(never)]
    pub(super) fn turn(&mut self, now: Instant, packet: Packet) -> Fate {
        let (Address::Caller(leg, location), Some(packet)) = (packet.header.to, packet.diverted()) else {
            return Fate::Stranded;
        };
        let Some(location) = location.turned() else { return Fate::Stranded };
        if packet.header.is_pinned {
            let (me, standby) = (self.view.me, location.edge);
            // An edge whose floating address has just moved gives what still comes for it to the heir.
            let is_stuck = match location.standby == Some(me) {
                true => !self.webrtc.agent.is_handing_on(now),
                false => packet.via == standby,
            };
            if standby.site != me.site || standby == me || is_stuck {
                return Fate::Stranded;
            }
            return self.pass(now, standby, &packet, packet.deadline(now, &self.view.table, 0));
        }
        self.redirect(now, packet, leg, location)
    }

    /// Sends a packet to another `location` than the one that it names.
    #[inline(never)]
    pub(super) fn redirect(
        &mut self,
        now: Instant,
        mut packet: Packet,
        leg: Leg,
        location: Location,
    ) -> Fate {
        let path = if location.edge.site == self.view.me.site {
            Path::at(self.view.me.site)
        } else {
            self.view.path_to(location.edge.site)
        };
        packet.header = Header { to: Address::Caller(leg, location), path, backup: None, ..packet.header };
        packet.via = self.view.me;
        self.step(now, &packet)
    }

    /// Whether `backup` starts here, and would carry this packet as it is.
    fn is_open(&self, header: &Header, backup: &Path) -> bool {
        let Address::Caller(leg, _) = header.to else { return false };
        let is_shed_further_on =
            header.class == TrafficClass::Video && self.view.planner().sheds_video(backup, leg.call);
        let is_usable = |link: &Link| !link.is_cut() && !link.diverts(leg.call.hash_bucket());
        !is_shed_further_on
            && backup.links().next().is_some_and(|(from, to)| {
                from == self.view.me.site && self.links.get(to).is_some_and(is_usable)
            })
    }
}
