//! The history of one call, read from its parties' records.

use scenario::{ProfileId, Scenario};
use wire::{Party, RelayId, SiteId, Span};

use super::record_index::Dossier;
use super::time::{Period, Periods, Time, time};
use super::toll::Toll;
use crate::Call;
use crate::records::party_record::Entry;

pub const PARTIES: [Party; 2] = [Party::A, Party::B];

pub struct Story {
    pub call: Call,
    /// A's, then B's. A call that is not measured may have only one.
    pub sides: Vec<Side>,
    /// When sending stops for everyone.
    curtain: Time,
}

/// What one party wrote.
#[derive(Default)]
pub struct Side {
    joined: Time,
    measured: Option<(Time, f64)>,
    admitted: Option<Time>,
    refused: Option<Time>,
    hung_up: Option<Time>,
    dropped: Option<Time>,
    pub late_dropped: u64,
    pub webrtc_repeats: u64,
    pub foreign: u64,
    pub corrupt: u64,
    /// Its requests for video that were refused, and those that were granted.
    upgrades: [u32; 2],
    /// By how many bytes it made each frame smaller than at its full rate.
    pub withheld: Vec<(Time, u32)>,
    pub routes: Vec<Route>,
    pub edges: Vec<EdgeChange>,
    pub profiles: Vec<ProfileChange>,
    pub toll: Toll,
    /// Bytes that it sent, and that its own last mile lost.
    pub lost_on_uplink: u64,
    pub offline: Periods,
    pub control: Vec<(Time, Entry)>,
}

/// Where a party was told that its media goes, from some moment on.
pub struct Route {
    pub since: Time,
    pub edge: Option<RelayId>,
    pub path: Vec<SiteId>,
}

impl Story {
    /// `None` if the party records are damaged, disagree, or name what the scenario lacks.
    pub fn read(dossier: Dossier, scenario: &Scenario) -> Option<Self> {
        let (mut call, mut sides) = (None, Vec::new());
        for party in PARTIES.into_iter().filter(|&party| dossier.machine(party).is_some()) {
            let entries = dossier.entries(party)?;
            let &(joined, Entry::Joined(claimed)) = entries.first()? else { return None };
            if *call.get_or_insert(claimed) != claimed {
                return None;
            }
            sides.push(Side::read(joined, entries));
        }
        let story = Self { call: call?, sides, curtain: time(scenario.duration) };
        let edges = story.routes().filter_map(|route| route.edge).map(|edge| edge.site);
        let known = story.sites().chain(edges).all(|site| site.index() < scenario.world.sites.len());
        let mut profiles = story.sides.iter().flat_map(|side| &side.profiles);
        let known = known && profiles.all(|change| change.profile.0 < scenario.world.profiles.len());
        let whole = story.sides.len() == PARTIES.len() || story.sides[0].measured.is_none();
        (known && whole && story.call.group < scenario.groups.len()).then_some(story)
    }

    /// When the later party joined.
    pub fn joined(&self) -> Time {
        self.sides.iter().map(|side| side.joined).max().unwrap_or(0)
    }

    /// The call's lifetime: from when both parties were admitted to the first hang-up, the drop or the end of the run.
    pub fn lifetime(&self) -> Option<Period> {
        let start = self.latest(|side| side.admitted)?;
        let end = self.earliest(|side| side.hung_up).into_iter().chain(self.dropped());
        Some(Period { start, end: end.fold(self.curtain, Time::min).max(start) })
    }

    pub fn refused(&self) -> bool {
        self.latest(|side| side.admitted).is_none() && self.earliest(|side| side.refused).is_some()
    }

    /// When an admitted call ended although nobody had hung up. A refusal after admission is such an end.
    pub fn dropped(&self) -> Option<Time> {
        self.latest(|side| side.admitted)?;
        let ended = self.earliest(|side| side.refused.into_iter().chain(side.dropped).min())?;
        self.earliest(|side| side.hung_up).is_none_or(|hung_up| ended < hung_up).then_some(ended)
    }

    /// Since when every packet was followed, and the weight that the sampler gave the call.
    pub fn measured(&self) -> Option<(Time, f64)> {
        Some((self.latest(|side| side.measured.map(|(since, _)| since))?, self.sides[0].measured?.1))
    }

    /// When the site-level path changed in the worse direction, if any path was reported.
    pub fn reroutes(&self) -> Option<Vec<Time>> {
        let changes = |side: &Side| {
            Vec::from_iter(
                side.routes.windows(2).filter(|two| two[0].path != two[1].path).map(|two| two[1].since),
            )
        };
        let reported = self.sides.iter().filter(|side| !side.routes.is_empty());
        reported.map(changes).max_by_key(|times| (times.len(), times.last().copied()))
    }

    /// The call's requests for video that were refused, and those that were granted. Both parties hear each answer.
    pub fn upgrades(&self) -> [u32; 2] {
        [0, 1].map(|answer| self.sides.iter().map(|side| side.upgrades[answer]).max().unwrap_or(0))
    }

    /// The parties' sites and those of every path reported, with repeats.
    pub fn sites(&self) -> impl Iterator<Item = SiteId> {
        self.call.homes.into_iter().chain(self.routes().flat_map(|route| route.path.iter().copied()))
    }

    fn routes(&self) -> impl Iterator<Item = &Route> {
        self.sides.iter().flat_map(|side| &side.routes)
    }

    /// When the last party did something, if all did.
    fn latest(&self, when: impl Fn(&Side) -> Option<Time>) -> Option<Time> {
        self.sides.iter().try_fold(Time::MIN, |latest, side| Some(latest.max(when(side)?)))
    }

    /// When the first party did something, if any did.
    fn earliest(&self, when: impl Fn(&Side) -> Option<Time>) -> Option<Time> {
        self.sides.iter().filter_map(when).min()
    }
}

impl Side {
    fn read(joined: Time, entries: Vec<(Time, Entry)>) -> Self {
        /// Later than any run's end, with headroom to add to it.
        const NEVER: Time = Time::MAX / 2;

        let mut side = Self { joined, ..Self::default() };
        let (mut absences, mut away_since) = (Vec::new(), None);
        for (now, entry) in entries {
            match entry {
                Entry::Joined(_) => {}
                Entry::Measured { weight } => {
                    side.measured = Some((side.measured.map_or(now, |(since, _)| since), weight));
                }
                Entry::Admitted => side.admitted = side.admitted.or(Some(now)),
                Entry::Refused => side.refused = side.refused.or(Some(now)),
                Entry::HungUp => side.hung_up = side.hung_up.or(Some(now)),
                Entry::Dropped => side.dropped = side.dropped.or(Some(now)),
                Entry::Route { path, .. } if path.is_empty() => {}
                Entry::Route { edge, path } => side.routes.push(Route { since: now, edge, path }),
                Entry::Edge { relay, is_first_choice } => {
                    side.edges.push(EdgeChange { since: now, relay, is_first_choice })
                }
                Entry::LastMile { profile, position } => {
                    side.profiles.push(ProfileChange { since: now, profile, position })
                }
                Entry::Held { .. } | Entry::Lost { .. } | Entry::Crossed(_) => side.toll.note(now, &entry),
                Entry::LostOnUplink { bytes } => side.lost_on_uplink += bytes,
                Entry::Offline(true) => away_since = away_since.or(Some(now)),
                Entry::Offline(false) => {
                    absences.extend(away_since.take().map(|start| Period { start, end: now }))
                }
                Entry::LateDropped(count) => side.late_dropped = count,
                Entry::WebRtcRepeats(count) => side.webrtc_repeats = count,
                Entry::Upgrade { is_granted } => side.upgrades[usize::from(is_granted)] += 1,
                Entry::Withheld { bytes } => side.withheld.push((now, bytes)),
                Entry::Foreign => side.foreign += 1,
                Entry::Corrupt => side.corrupt += 1,
                Entry::ControlOffered { .. }
                | Entry::ControlAcked { .. }
                | Entry::ControlReceived { .. }
                | Entry::Ended { .. }
                | Entry::Overtime
                | Entry::ControlGarbled => side.control.push((now, entry)),
            }
        }
        absences.extend(away_since.map(|start| Period { start, end: NEVER }));
        Self { offline: absences.into_iter().collect(), ..side }
    }

    /// The route last reported by `now`, or else the first.
    pub fn route_at(&self, now: Time) -> Option<&Route> {
        self.routes.get(self.routes.partition_point(|route| route.since <= now).saturating_sub(1))
    }
}

/// A party's record that its media went to this edge from some moment on.
#[derive(Clone, Copy)]
pub struct EdgeChange {
    pub since: Time,
    pub relay: RelayId,
    pub is_first_choice: bool,
}

/// A party's record that it has this kind of last mile from some moment on.
#[derive(Clone, Copy)]
pub struct ProfileChange {
    pub since: Time,
    pub profile: ProfileId,
    /// Its place in the traces at that moment.
    pub position: Span,
}
