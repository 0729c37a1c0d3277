//! One measured call, examined packet by packet.

use wire::{Party, SiteId, VideoRate};

use super::census::Head;
use super::last_miles::LastMiles;
use super::queues::Place;
use super::story::{PARTIES, Story};
use super::stream::{AUDIBLE_GAP, Findings, Gap, SLOW, Terms, Trace};
use super::time::{LIFETIME, MS, Period, Periods, Time, millis, seconds, time};
use super::{Setting, toll};
use crate::{Case, Stream};

/// A queue is taken to be on a call's way if a path through it is within this of the best, whatever the
/// relays report. The median pair of sites has dozens of such paths.
pub const PLAUSIBLE_STRETCH: Time = 50 * MS;

/// How long after a fault's window video may still be at a lower rate. Links and callers wait out a hold-down time
/// before they trust what has just failed.
const RATE_RETURNS: Time = 3_000 * MS;

/// One of a call's four streams.
pub struct Flow {
    pub sender: Party,
    pub stream: Stream,
    pub trace: Trace,
    pub findings: Findings,
}

pub struct Examination<'a> {
    setting: &'a Setting<'a>,
    pub story: Story,
    pub is_webrtc: bool,
    pub offline: Periods,
    pub last_miles: LastMiles<'a>,
    pub no_path: Periods,
    pub terms: Terms,
    pub flows: Vec<Flow>,
}

impl<'a> Examination<'a> {
    pub fn new(head: &Head, setting: &'a Setting) -> Self {
        let story = Story::read(head.dossier, setting.scenario).expect("the census read it");
        let offline: Periods = story.sides.iter().flat_map(|side| side.offline.iter()).collect();
        let last_miles = LastMiles::of(&story, setting.scenario);
        let no_path = setting.paths.none(story.call.homes, &last_miles);
        let followed = story.measured().map_or(0, |(since, _)| since);
        let lifetime = head
            .lifetime
            .map_or(Period::default(), |lifetime| Period { start: lifetime.start.max(followed), ..lifetime });
        let left_out = offline.iter().chain(no_path.iter()).collect();
        let best = setting.paths.best(story.call.homes) + last_miles.extra_delay;
        let mut terms = Terms::new(lifetime, best, LIFETIME + last_miles.extra_time, &left_out);
        terms.first_detour = setting.paths.detour_at(story.call.homes, lifetime.start);
        let packets = PARTIES.map(|party| head.dossier.packets(party));
        let group = &setting.scenario.groups[story.call.group];
        let is_webrtc = group.client != scenario::Client::Library;
        let asks_by_sending = is_webrtc && group.video_from.is_some();
        let flow = |(sender, stream): (Party, Stream)| {
            let of = |party: Party| &packets[party as usize][stream as usize];
            let mut trace = Trace::new(of(sender), of(sender.other()), last_miles.extra_time);
            toll::mark_packets(
                &mut trace.fates,
                &story,
                (sender, stream),
                LIFETIME + last_miles.extra_time - terms.best,
            );
            trace.excuse_late();
            if !is_webrtc {
                toll::match_datagrams(&mut trace.fates, &story, sender, terms.best);
            }
            if stream == Stream::Video {
                let excused = |now| last_miles.excused_share(sender, now, story.call.video);
                trace.withhold(&story.sides[sender as usize].withheld, excused);
                if asks_by_sending {
                    trace.begin_at_first_complete_frame();
                }
            }
            let trace = if stream == Stream::Video { trace.by_frames() } else { trace };
            Flow { sender, stream, findings: trace.judge(&terms), trace }
        };
        let flows = PARTIES.into_iter().flat_map(|party| Stream::ALL.map(|stream| (party, stream))).map(flow);
        Self { setting, flows: flows.collect(), story, is_webrtc, offline, last_miles, no_path, terms }
    }

    /// The same call, as if its parties had been offline in these `periods` of faults too. A sender may be told to send
    /// less for [`RATE_RETURNS`] longer.
    pub fn leaving_out(mut self, periods: Periods) -> Self {
        let slowed = periods.widened(0, RATE_RETURNS);
        self.flows.iter_mut().for_each(|flow| flow.trace.excuse_withheld(&slowed));
        self.offline = self.offline.iter().chain(periods.iter()).collect();
        self.terms = self.terms.leaving_out(&self.offline.iter().chain(self.no_path.iter()).collect());
        for flow in &mut self.flows {
            flow.trace.forgiven = flow.findings.owed.saturating_sub(flow.trace.judge(&self.terms).owed);
            flow.findings = flow.trace.judge(&self.terms);
        }
        self
    }

    /// Judges it from now on without what its own last miles lost or held.
    pub fn leave_out_last_miles(&mut self) {
        for flow in &mut self.flows {
            flow.trace.leave_out_last_miles(flow.stream, self.terms.best);
            flow.findings = flow.trace.judge(&self.terms);
        }
    }

    /// When a last mile on the way from `sender` was too tight for a call with this `video`. The library then drops and
    /// holds packets before the last mile can, so they can't be left out one by one.
    pub fn too_tight(&self, sender: Party, video: VideoRate) -> impl Iterator<Item = Period> {
        self.last_miles.too_tight(sender, video).filter(|_| !self.is_webrtc)
    }

    /// Whether the call was usable: as a whole, or judging only the gaps in a fault's window.
    pub fn is_usable(&self, window: Option<Period>) -> bool {
        self.story.dropped().is_none() && self.flows.iter().all(|flow| flow.findings.is_usable(window))
    }

    /// The delay from which one of its packets is slow.
    pub fn slow(&self) -> Time {
        SLOW + self.last_miles.extra_time
    }

    /// Whether its audio alone was usable, over the whole call.
    pub fn is_audio_usable(&self) -> bool {
        let mut audio = self.flows.iter().filter(|flow| flow.stream == Stream::Audio);
        self.story.dropped().is_none() && audio.all(|flow| flow.findings.is_usable(None))
    }

    /// The longest gap in one kind of stream, or in all.
    pub fn longest_gap(&self, only: Option<Stream>, window: Option<Period>) -> Time {
        let flows = self.flows.iter().filter(|flow| only.is_none_or(|stream| stream == flow.stream));
        flows.filter_map(|flow| flow.findings.longest_gap(window)).map(|gap| gap.len()).max().unwrap_or(0)
    }

    /// The longest gap that no fault excuses.
    pub fn unexcused_gap(&self, at_least: Time) -> Option<Gap> {
        let gaps = self.flows.iter().flat_map(|flow| &flow.findings.gaps).filter(|gap| gap.len() >= at_least);
        gaps.filter(|gap| !self.setting.faults.excuse(gap.0.start)).copied().max_by_key(|gap| gap.len())
    }

    /// The longest time after a single failure in which only a trickle of audio arrived, if it is so long.
    pub fn unexcused_trickle(&self, at_least: Time) -> Option<Gap> {
        let faults = &self.setting.faults;
        let only_just = self.setting.paths.only_just(self.story.call.homes, &self.last_miles);
        let tight =
            PARTIES.map(|it| Periods::from_iter(self.too_tight(it, VideoRate::NONE).chain(only_just.iter())));
        let possible = |sender: Party, period: Period| {
            let in_force = faults.strikes.iter().filter(|strike| strike.in_force.overlap(period) > 0);
            let left = in_force.map(|strike| strike.audio_left());
            if tight[sender as usize].overlap(period) > 0 { 0.0 } else { left.product() }
        };
        let audio =
            self.flows.iter().filter(|flow| flow.stream == Stream::Audio && flow.findings.lost.len() > 1);
        let follows_a_failure = |gap: &Gap| {
            faults.strikes.iter().any(|it| it.is_single_failure() && it.window.overlap(gap.0) > 0)
        };
        audio
            .flat_map(|flow| flow.trace.trickles(&self.terms, |period| possible(flow.sender, period)))
            .filter(|gap| gap.len() >= at_least && follows_a_failure(gap) && !faults.excuse(gap.0.start))
            .max_by_key(|gap| gap.len())
    }

    /// An overfilled queue on the call's way, if the call is unusable but would not be without the time
    /// in which such queues were overfilled.
    pub fn spoiled_by_overfilling(&self) -> Option<Place> {
        if self.is_usable(None) || self.terms.best >= self.slow() || self.has_only_one_resent_packet() {
            return None;
        }
        let suspects = self.setting.overfilled.iter().filter(|(place, periods)| {
            periods.overlap(self.terms.lifetime) > 0 && self.might_cross(place.sites())
        });
        let suspects: Vec<_> = suspects.collect();
        let (worst, _) = suspects.iter().max_by_key(|(_, periods)| periods.overlap(self.terms.lifetime))?;
        let overfilled = suspects.iter().flat_map(|(_, periods)| periods.iter());
        let overfilled = overfilled.map(|period| period.widened(0, time(scenario::QUEUE)));
        let left_out = overfilled.chain(self.offline.iter()).chain(self.no_path.iter()).collect();
        let terms = self.terms.leaving_out(&left_out);
        self.flows.iter().all(|flow| flow.trace.judge(&terms).is_usable(None)).then_some(*worst)
    }

    /// Whether it is usable but for one slow packet, on a way with random loss where a retransmission is slow.
    fn has_only_one_resent_packet(&self) -> bool {
        let ([a, b], world) = (self.story.call.homes, &self.setting.scenario.world);
        let findings = || self.flows.iter().map(|flow| &flow.findings);
        let is_smooth = |it: &Findings| it.longest_gap(None).is_none_or(|gap| gap.len() < AUDIBLE_GAP);
        a != b
            && world.link(a, b).loss > 0.0
            && self.terms.best * 2 >= self.slow()
            && findings().map(|it| it.slow).sum::<usize>() == 1
            && findings().all(|it| is_smooth(it) && !it.lost_too_many())
    }

    pub fn might_cross(&self, [enter, leave]: [SiteId; 2]) -> bool {
        let (world, [a, b]) = (&self.setting.scenario.world, self.story.call.homes);
        let between = |from, to| self.setting.paths.best([from, to]) - 2 * time(world.access);
        let through =
            |from, to| between(from, enter) + time(world.link(enter, leave).delay) + between(leave, to);
        let reported = |site| self.story.sites().any(|other| other == site);
        through(a, b).min(through(b, a)) <= between(a, b) + PLAUSIBLE_STRETCH
            || reported(enter) && reported(leave)
    }

    /// What a person needs in order to see what the call suffered, in a fault's window or in all.
    pub fn case(&self, window: Option<Period>) -> Case {
        let (scenario, call) = (self.setting.scenario, self.story.call);
        let gap_of = |flow: &Flow| flow.findings.longest_gap(window).unwrap_or_default();
        let worst =
            self.flows.iter().max_by_key(|flow| (!flow.findings.is_usable(window), gap_of(flow).len()));
        let flow = worst.expect("a call has four streams");
        let (gap, findings) = (gap_of(flow), &flow.findings);
        let why = [
            self.story.dropped().map(|when| format!("dropped at {}", seconds(when))),
            (gap.len() >= AUDIBLE_GAP).then(|| gap.to_string()),
            findings.lost_too_many().then(|| {
                let [first, last] = [0, findings.lost.len() - 1].map(|index| seconds(findings.lost[index]));
                format!("lost {} of {}, from {first} to {last}", findings.lost.len(), findings.owed)
            }),
            findings
                .too_slow()
                .then(|| format!("{} of {} took {} ms", findings.slow, findings.delivered, self.slow() / MS)),
        ];
        let name = |site| scenario.world.name(site).to_owned();
        let route = |party: Party, when| self.story.sides[party as usize].route_at(when);
        let path =
            |when| route(flow.sender, when).iter().flat_map(|r| &r.path).map(|&site| name(site)).collect();
        let edge = |party| Some(scenario.world.relay_name(route(party, gap.0.start)?.edge?));
        Case {
            call: call.number,
            group: scenario.groups[call.group].name.clone(),
            video: call.video,
            sites: [flow.sender, flow.sender.other()].map(|party| name(call.homes[party as usize])),
            sender: flow.sender,
            stream: flow.stream,
            unusable_because: why.into_iter().flatten().collect(),
            gap_ms: millis(gap.len()),
            gap_at_ms: millis(gap.0.start),
            lost: findings.lost.len() as u64,
            best_path_ms: millis(self.terms.best),
            edges: [flow.sender, flow.sender.other()].map(edge),
            path: path(gap.0.start),
            path_after: path(gap.0.end + AUDIBLE_GAP),
        }
    }
}
