//! The ways round a link that can't be trusted, and round an edge that is gone.
//!
//! They cover the time until the ingress edge hears of the failure, and need no word from anyone.

use wire::{Address, Header, Instant, LIFETIME, Path, SiteId, Span};

use super::fate::Fate;
use super::link::DETOURS;
use super::{Frame, Link, Switch, planner};

/// A call is better off on a congested link than on a path where frames are older than this at the far site.
const USABLE_AGE: Span = Span::from_millis(285);

/// A link that answers again is still avoided, but not for a path on which frames are older than this at the
/// far site: the receiver's margin and a long access leg would make them late.
const TIMELY_AGE: Span = Span::from_millis(350);

impl Switch {
    /// Sends a frame round the link to `next`: on its own backup, where room is held for it, or else
    /// as a spare frame on one of the quickest other paths.
    pub(super) fn detour(&mut self, now: Instant, frame: Frame, next: SiteId) -> Fate {
        self.detour_by(now, frame, next, frame.born + LIFETIME)
    }

    /// Sends a frame round a link that works again, unless it would come late that way.
    pub(super) fn detour_in_time(&mut self, now: Instant, frame: Frame, next: SiteId) -> Fate {
        self.detour_by(now, frame, next, frame.born + TIMELY_AGE)
    }

    fn detour_by(&mut self, now: Instant, frame: Frame, next: SiteId, by: Instant) -> Fate {
        if frame.header.kind.is_media() && !self.policy.makes_detours() {
            return Fate::Stranded;
        }
        // A site with one relay can't be told from the link to it, so the standby elsewhere gets a copy.
        let may_turn = matches!(frame.header.to, Address::Caller(_, location)
            if location.edge.site == next && location.standby.is_some_and(|standby| standby.site != next));
        let turned = if may_turn { self.turn(now, frame) } else { Fate::Stranded };
        turned.max(self.go_round(now, frame, next, by))
    }

    /// Sends a frame round a link that is only congested, if that is sure to be better than crossing it.
    pub(super) fn relieve(&mut self, now: Instant, frame: Frame, next: SiteId, is_doomed: bool) -> Fate {
        let backup = frame.header.backup.filter(|backup| self.is_open(now, &frame.header, backup));
        let backup = backup.filter(|backup| is_doomed || self.planner().may_step(&frame.header.path, backup));
        let by = frame.born + USABLE_AGE;
        match (backup, frame.diverted().filter(|_| self.policy.makes_detours())) {
            (Some(backup), Some(frame)) => self.send_round(now, frame, backup, by),
            // A spare frame may be dropped further on, which is a gain only for one that would be dropped here.
            (None, Some(_)) if is_doomed => self.go_round(now, frame, next, by),
            _ => Fate::Stranded,
        }
    }

    /// Media goes only if it would reach the far site `by` then.
    fn go_round(&mut self, now: Instant, frame: Frame, next: SiteId, by: Instant) -> Fate {
        let Some(mut frame) = frame.diverted() else { return Fate::Stranded };
        let own = frame.header.backup.filter(|backup| self.is_open(now, &frame.header, backup));
        let on_own = own.map_or(Fate::Stranded, |backup| self.send_round(now, frame, backup, by));
        frame.header.spare = frame.header.kind.is_media();
        let to = frame.header.path.sites().last().copied().unwrap_or(next);
        let first = frame.flow() as usize / 7 % 2;
        [first, 1 - first].into_iter().chain(2..DETOURS).fold(on_own, |fate, variant| {
            fate.or_else(|| match self.way_round(to, next, variant) {
                Some(path) => self.send_round(now, frame, path, by),
                None => Fate::Stranded,
            })
        })
    }

    fn send_round(&mut self, now: Instant, mut frame: Frame, path: Path, by: Instant) -> Fate {
        if frame.header.kind.is_media() && now + self.table.delay(&path) >= by {
            return Fate::Late;
        }
        (frame.header.path, frame.header.backup, frame.via) = (path, None, self.me);
        let fate = self.step(now, frame);
        self.counters.detoured += u64::from(fate.is_sent());
        fate
    }

    /// Sends a frame to its caller's standby instead of its edge.
    pub(super) fn turn(&mut self, now: Instant, frame: Frame) -> Fate {
        let (Address::Caller(leg, location), Some(mut frame)) = (frame.header.to, frame.diverted()) else {
            return Fate::Stranded;
        };
        let Some(location) = location.turned() else { return Fate::Stranded };
        let path = if location.edge.site == self.me.site {
            Path::at(self.me.site)
        } else {
            self.path_to(location.edge.site)
        };
        frame.header = Header { to: Address::Caller(leg, location), path, backup: None, ..frame.header };
        frame.via = self.me;
        self.step(now, frame)
    }

    pub(super) fn has_way_round(&mut self, far: SiteId) -> bool {
        self.way_round(far, far, 0).is_some_and(|path| self.table.delay(&path) < USABLE_AGE / 2)
    }

    fn is_open(&self, now: Instant, header: &Header, backup: &Path) -> bool {
        let is_dropped_further_on = header.is_dispensable()
            && matches!(header.to, Address::Caller(leg, _) if self.planner().sheds_video(backup, leg.call));
        !is_dropped_further_on
            && backup.links().next().is_some_and(|(from, to)| {
                let is_cut = self.links.get(to.index()).is_none_or(Link::is_cut);
                from == self.me.site && !is_cut && !self.is_shed(now, header, to)
            })
    }

    pub fn way_round(&mut self, to: SiteId, next: SiteId, variant: usize) -> Option<Path> {
        let mut detours = self.links.get_mut(next.index())?.detours.take().unwrap_or_default();
        let closed = |site: SiteId| self.links.get(site.index()).is_none_or(Link::is_cut);
        let grow = || planner(&self.table, &self.policy).detours(self.me.site, next, variant as u64, closed);
        let path = detours[variant % DETOURS].get(&self.table, grow).path_to(to);
        self.links[next.index()].detours = Some(detours);
        path
    }
}
