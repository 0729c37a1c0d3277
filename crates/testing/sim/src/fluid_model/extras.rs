//! Modelled parties, which send no packets. Each picks its edge and standby as a caller does, and fails over as one.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use check::PartyRecord;
use emulation::{Call, Dice, Fleet, Log, News, RETRY, Use};
use relay::Dispatch;
use rustc_hash::FxHashMap;
use scenario::Scenario;
use serde::{Deserialize, Serialize};
use wire::access::{Down, Epoch, State, Ticket, Up, VideoRequest, VideoStatus};
use wire::embedded::ToEdge;
use wire::{CallId, Instant, LIFETIME, Leg, Party, SiteId, Span, VideoRate};

use super::currents::{Current, Currents};
use super::{Ground, Word, prices, relay};

/// Beyond three trips over the access leg: the wait for the standby's handshake on joining; and, when an
/// edge fails, the wait for the next packet, for its acknowledgement, and for the margin.
const JOINING: [Span; 2] = [Span::from_millis(1), Span::from_millis(10)];
const NOTICING: [Span; 2] = [Span::from_millis(45), Span::from_millis(70)];

/// A caller probes its standby each second, and gives it half a second of grace.
const NOTICING_STANDBY: [Span; 2] = [Span::from_millis(600), Span::from_millis(1_600)];

/// An admitted caller that lacks a standby dials one after this long.
const REDIALLING: [Span; 2] = [Span::from_millis(150), Span::from_millis(1_000)];

/// One party. There are millions, so it is kept small.
#[derive(Serialize, Deserialize)]
pub(super) struct Extra {
    pub number: u32,
    pub leg: Leg,
    group: u16,
    video: VideoRate,
    /// What it asks its edge for, and when it will next ask for its full rate.
    request: VideoRequest,
    next_request: Instant,
    homes: [SiteId; 2],
    joined: Instant,
    hangs_up: Instant,
    epoch: Epoch,
    pub edge: Option<u8>,
    standby: Option<u8>,
    /// How many sites it has found dark.
    sites_tried: u8,
    ticket: Option<Box<[u8]>>,
    /// How its media is routed in the fluid model.
    #[serde(skip)]
    pub dispatch: Option<Dispatch>,
    /// How many pages of its party record have been written.
    pages: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Attach,
    HangUp,
    RequestVideo,
    DialStandby,
}

/// The parties whose edges are at one site.
pub struct Extras {
    /// Their records, and their news for the workload.
    pub log: Log,
    /// When sending stops.
    pub end: Instant,
    pub(super) placements: Vec<Option<Extra>>,
    by_leg: FxHashMap<Leg, u32>,
    free: Vec<u32>,
    expected: VecDeque<(Call, Party)>,
    /// Each names a slot, and the call that it was for.
    chores: BinaryHeap<Reverse<(Instant, u32, u32, Chore)>>,
    dismissed: Vec<u32>,
    access: Span,
    /// Of each group.
    video_from: Vec<Option<Span>>,
    fleet: Arc<Fleet>,
    dice: Dice,
}

impl Extra {
    fn write(&mut self, log: &mut Log, entries: impl FnOnce(&mut PartyRecord)) {
        let Self { number, group, video, homes, leg, .. } = *self;
        let mut party_record = match self.pages {
            0 => PartyRecord::new(
                self.joined,
                check::Call { number, group: group.into(), video, homes },
                leg.party,
            ),
            pages => PartyRecord::reopen(number, leg.party, pages),
        };
        entries(&mut party_record);
        party_record.close(&mut log.recorder);
        self.pages += 1;
    }

    /// Whether its request for video was granted, if `status` is the first to answer it.
    fn take_answer(&mut self, status: VideoStatus) -> Option<bool> {
        (self.request.is_joint && status.answered == Some(self.request.number)).then(|| {
            (self.request.video, self.request.is_joint) = (status.reserved, false);
            status.reserved >= self.video
        })
    }

    /// Removes its media from the model, and routes it again by a new `dispatch`.
    fn redirect(&mut self, ground: &mut Ground, currents: &mut Currents, dispatch: Option<Dispatch>) {
        if self.dispatch != dispatch {
            self.lay(ground, currents, -1);
            self.dispatch = dispatch;
            self.lay(ground, currents, 1);
        }
    }

    fn lay(&self, ground: &mut Ground, currents: &mut Currents, sign: i64) {
        let (Some(dispatch), Some(edge)) = (self.dispatch, self.edge) else { return };
        let kbps = |video: VideoRate| sign * (video.wire_rate().0 / 1_000) as i64;
        let (incoming, audio) = (kbps(dispatch.far_video), kbps(VideoRate::NONE));
        let video = kbps(dispatch.video) - audio;
        let spare = if dispatch.is_reserved { 0 } else { video };

        let (path, backup, hash_bucket) =
            (dispatch.route.primary, dispatch.route.backup, self.leg.call.hash_bucket());
        let current = Current { path, backup, hash_bucket, spare: false, detours: 0 };
        currents.pour(ground, current, audio + video - spare);
        currents.pour(ground, Current { spare: true, ..current }, spare);
        if let Some(path) = backup.filter(|_| dispatch.is_audio_doubled) {
            currents.pour(ground, Current { path, backup: None, spare: true, ..current }, audio);
        }
        // Its edge sends what it says to a gateway, and what the other party says to it.
        let work = prices::at_edge(dispatch.video) + prices::at_edge(dispatch.far_video);
        currents.load_edge(edge, audio + video + incoming, sign * work.0 as i64);
        let home = self.homes[self.leg.party as usize];
        if home != ground.site {
            currents.load_visitor(ground.site, home, incoming);
        }
    }

    fn tell(&self, ground: &mut Ground, message: ToEdge) {
        let (Some(edge), now) = (self.edge, ground.now) else { return };
        ground.stir(edge).signal(now, self.leg, message);
    }

    fn attachment(&mut self, site: SiteId, hung_up: bool) -> ToEdge {
        self.epoch.moves += 1;
        ToEdge::Signal(Up::Attach {
            reception: None,
            is_failover: false,
            epoch: self.epoch,
            standby: self.standby.map(|index| relay(site, index)),
            ticket: self.ticket.as_ref().map(|ticket| Ticket(ticket.to_vec())),
            hung_up,
            is_goodbye: false,
            last_mile: None,
            video: self.request,
        })
    }

    fn leave_edge(&mut self, ground: &mut Ground, currents: &mut Currents) {
        self.redirect(ground, currents, None);
        self.tell(ground, ToEdge::Signal(Up::Leave));
        self.edge = None;
    }
}

impl Extras {
    pub(super) fn new(scenario: &Scenario, site: SiteId, fleet: Arc<Fleet>) -> Self {
        Self {
            log: Log::default(),
            end: Instant::NEVER,
            placements: Vec::new(),
            by_leg: FxHashMap::default(),
            free: Vec::new(),
            expected: VecDeque::new(),
            chores: BinaryHeap::new(),
            dismissed: Vec::new(),
            access: scenario.world.access,
            video_from: scenario.groups.iter().map(|group| group.video_from).collect(),
            fleet,
            dice: Dice::new(scenario.seed, Use::Extras, site.0.into()),
        }
    }

    /// Has a party join when its call says. Calls must be given in that order.
    pub fn expect(&mut self, call: Call, party: Party) {
        self.expected.push_back((call, party));
    }

    /// Has the parties of these calls, in order of number, hang up in the next tick.
    pub fn dismiss(&mut self, calls: &[u32]) {
        self.dismissed = calls.to_vec();
    }

    /// Writes the party records of those who never heard anything.
    pub fn finish(&mut self) {
        for extra in self.placements.iter_mut().flatten().filter(|extra| extra.pages == 0) {
            extra.write(&mut self.log, |_| {});
        }
    }

    pub(super) fn advance(&mut self, ground: &mut Ground, serving: &[bool], currents: &mut Currents) {
        let now = ground.now;
        while let Some((call, party)) = self.expected.pop_front_if(|next| next.0.join <= now) {
            self.join(call, party);
        }
        if !self.dismissed.is_empty() {
            let dismissed = std::mem::take(&mut self.dismissed);
            let seated = (0..)
                .zip(&self.placements)
                .filter_map(|(placement, extra)| Some((placement, extra.as_ref()?.number)));
            let chosen = seated.filter(|(_, number)| dismissed.binary_search(number).is_ok());
            self.chores
                .extend(chosen.map(|(placement, number)| Reverse((now, placement, number, Chore::HangUp))));
        }
        while let Some(&Reverse((_, placement, number, chore))) =
            self.chores.peek().filter(|next| next.0.0 <= now)
        {
            self.chores.pop();
            let Some(extra) = self.placements[placement as usize].as_mut().filter(|it| it.number == number)
            else {
                continue;
            };
            match chore {
                Chore::Attach => self.attach(ground, placement, serving, currents),
                Chore::RequestVideo => self.request_video(ground, placement, serving, currents),
                Chore::DialStandby => {
                    extra.standby.into_iter().for_each(|it| ground.machines[usize::from(it)].shake_hands(now))
                }
                Chore::HangUp => {
                    let goodbye = extra.attachment(ground.site, true);
                    extra.tell(ground, goodbye);
                    self.remove_party(ground, placement, currents)
                        .write(&mut self.log, |party_record| party_record.hung_up(now));
                    self.log.news.push(News::Ended(number, now));
                }
            }
        }
    }

    /// Takes a party that will attach `at` that time.
    pub(super) fn add_party(&mut self, at: Instant, extra: Extra) {
        let placement = self.free.pop().unwrap_or_else(|| {
            if self.placements.len() == self.placements.capacity() {
                self.placements.reserve_exact(self.placements.len() / 8 + 1);
            }
            self.placements.push(None);
            self.placements.len() as u32 - 1
        });
        self.chores.push(Reverse((at, placement, extra.number, Chore::Attach)));
        if extra.hangs_up < self.end {
            self.chores.push(Reverse((extra.hangs_up, placement, extra.number, Chore::HangUp)));
        }
        if extra.next_request < self.end {
            self.chores.push(Reverse((extra.next_request, placement, extra.number, Chore::RequestVideo)));
        }
        self.by_leg.insert(extra.leg, placement);
        self.placements[placement as usize] = Some(extra);
    }

    /// Starts a failover for each party whose edge or standby is no longer `serving`.
    pub(super) fn flee(&mut self, ground: &mut Ground, serving: &[bool], currents: &mut Currents) {
        let is_lost = |relay: Option<u8>| relay.is_some_and(|index| !serving[usize::from(index)]);
        for placement in 0..self.placements.len() {
            let Some(extra) = &mut self.placements[placement] else { continue };
            let wait = if is_lost(extra.edge) {
                extra.leave_edge(ground, currents);
                NOTICING
            } else if is_lost(extra.standby) {
                NOTICING_STANDBY
            } else {
                continue;
            };
            let (number, at) = (extra.number, ground.now + self.after(wait));
            self.chores.push(Reverse((at, placement as u32, number, Chore::Attach)));
        }
    }

    /// Gives a party a signal from its `edge`.
    pub(super) fn obey(
        &mut self,
        ground: &mut Ground,
        edge: u8,
        (leg, signal): (Leg, Down),
        serving: &[bool],
        currents: &mut Currents,
    ) {
        let Some(&placement) = self.by_leg.get(&leg) else { return };
        let is_meant = |extra: &&mut Extra| extra.edge == Some(edge);
        let Some(extra) = self.placements[placement as usize].as_mut().filter(is_meant) else { return };
        let (heard, number) = (ground.now + self.access, extra.number);
        match signal {
            Down::Status { state: State::Admitted { ticket, video, .. }, .. } => {
                let relay = ground.machines[usize::from(edge)].running(ground.now);
                if let Some(dispatch) = relay.and_then(|(relay, _)| relay.dispatch(leg)) {
                    self.follow_status(ground, placement, (dispatch, ticket, video), currents);
                }
            }
            Down::Status { state: State::Refused(_), .. } => {
                self.remove_party(ground, placement, currents)
                    .write(&mut self.log, |party_record| party_record.refused(heard));
                self.log.news.push(News::Refused(number, heard));
            }
            Down::Prefer(sibling) if serving[usize::from(sibling.index)] => {
                extra.leave_edge(ground, currents);
                extra.standby = Some(sibling.index);
                self.attach(ground, placement, serving, currents);
            }
            _ => {}
        }
    }

    fn follow_status(
        &mut self,
        ground: &mut Ground,
        placement: u32,
        (dispatch, Ticket(ticket), video): (Dispatch, Ticket, VideoStatus),
        currents: &mut Currents,
    ) {
        let Some(extra) = &mut self.placements[placement as usize] else { return };
        let (heard, number, leg) = (ground.now + self.access, extra.number, extra.leg);
        let is_new = extra.ticket.replace(ticket.as_slice().into()).is_none();
        let (path, edge) = (dispatch.route.primary, extra.edge.map(|edge| relay(ground.site, edge)));
        if extra.dispatch.is_none_or(|before| before.route.primary != path) {
            extra.write(&mut self.log, |party_record| {
                if is_new {
                    party_record.admitted(heard);
                }
                party_record.route(heard, edge, path.sites());
            });
        }
        let wait = match extra.take_answer(video) {
            Some(is_granted) => {
                extra.write(&mut self.log, |party_record| party_record.upgrade(heard, is_granted));
                (!is_granted).then_some(RETRY)
            }
            None => self.video_from[usize::from(extra.group)].filter(|_| is_new && extra.video.is_some()),
        };
        if let Some(at) = wait.map(|wait| heard + wait + self.access).filter(|&at| at < self.end) {
            extra.next_request = at;
            self.chores.push(Reverse((at, placement, number, Chore::RequestVideo)));
        }
        extra.redirect(ground, currents, Some(dispatch));
        self.log.news.extend((is_new && leg.party == Party::A).then_some(News::Admitted(number)));
    }

    fn join(&mut self, call: Call, party: Party) {
        let Call { number, video, homes, join, .. } = call;
        let extra = Extra {
            number,
            leg: Leg { call: call.id(), party },
            group: call.group as u16,
            video,
            request: VideoRequest { number: 0, video: call.first_video(), is_joint: false, receivable: None },
            next_request: Instant::NEVER,
            homes,
            joined: join,
            hangs_up: call.length.map_or(Instant::NEVER, |length| join + length + LIFETIME),
            epoch: Epoch { incarnation: self.dice.bits() as u32, moves: 0 },
            edge: None,
            standby: None,
            sites_tried: 0,
            ticket: None,
            dispatch: None,
            pages: 0,
        };
        let at = join + self.after(JOINING);
        self.add_party(at, extra);
    }

    fn after(&mut self, [least, most]: [Span; 2]) -> Span {
        self.access * 3 + least + self.dice.within(most - least)
    }

    fn attach(&mut self, ground: &mut Ground, placement: u32, serving: &[bool], currents: &mut Currents) {
        let Some(extra) = &mut self.placements[placement as usize] else { return };
        let now = ground.now;
        let best = |but| best_relay(ground.site, extra.leg.call, serving, but);
        let kept_standby = extra.standby.filter(|&index| serving[usize::from(index)]);
        let Some(edge) = extra.edge.or(kept_standby).or_else(|| best(None)) else {
            return self.try_next_site(ground, placement, currents);
        };
        let (standby, number) = (best(Some(edge)), extra.number);
        let has_new_standby = std::mem::replace(&mut extra.standby, standby) != standby;
        if extra.edge.replace(edge).is_none() {
            let homes = [extra.leg.party, extra.leg.party.other()].map(|party| extra.homes[party as usize]);
            extra.tell(
                ground,
                ToEdge::Join {
                    video_limit: VideoRate::MOST,
                    homes,
                    last_mile: wire::Span::ZERO,
                    deadline: wire::Deadline::USUAL,
                    user: None,
                },
            );
        }
        let attachment = extra.attachment(ground.site, false);
        extra.tell(ground, attachment);
        if extra.ticket.is_none() && has_new_standby {
            // The third is for its fallback relay. That is at another site, whose own callers come here.
            let relays = [Some(edge), standby, standby].into_iter().flatten();
            relays.for_each(|index| ground.machines[usize::from(index)].shake_hands(now));
        } else if has_new_standby {
            let at = now + self.after(REDIALLING);
            self.chores.push(Reverse((at, placement, number, Chore::DialStandby)));
        }
    }

    /// A party that is between two edges asks when it reaches the next.
    fn request_video(
        &mut self,
        ground: &mut Ground,
        placement: u32,
        serving: &[bool],
        currents: &mut Currents,
    ) {
        let Some(extra) = &mut self.placements[placement as usize] else { return };
        extra.request = VideoRequest {
            number: extra.request.number + 1,
            video: extra.video,
            is_joint: true,
            receivable: None,
        };
        extra.next_request = Instant::NEVER;
        if extra.edge.is_some() {
            self.attach(ground, placement, serving, currents);
        }
    }

    /// An admitted party has a session at its first fallback site. Any other needs two more trips, for a handshake.
    fn try_next_site(&mut self, ground: &mut Ground, placement: u32, currents: &mut Currents) {
        let mut extra = self.remove_party(ground, placement, currents);
        let home = extra.homes[extra.leg.party as usize];
        let next = self.fleet.directory.fallback_sites(home, extra.leg.call).nth(extra.sites_tried.into());
        let Some(next) = next else {
            extra.write(&mut self.log, |party_record| party_record.dropped(ground.now));
            return self.log.news.push(News::Refused(extra.number, ground.now));
        };
        let trips = if extra.sites_tried == 0 && extra.ticket.is_some() { 1 } else { 3 };
        (extra.sites_tried, extra.standby) = (extra.sites_tried + 1, None);
        let after = self.after(NOTICING) + currents.delay_to(next) * trips;
        ground.tell(next, after, &Word::Displaced(extra));
    }

    fn remove_party(&mut self, ground: &mut Ground, placement: u32, currents: &mut Currents) -> Extra {
        let mut extra = self.placements[placement as usize].take().expect("the seat is taken");
        extra.leave_edge(ground, currents);
        self.by_leg.remove(&extra.leg);
        self.free.push(placement);
        extra
    }
}

/// As a credential ranks them.
fn best_relay(site: SiteId, call: CallId, serving: &[bool], but: Option<u8>) -> Option<u8> {
    let others = (0..=u8::MAX).zip(serving).filter(|&(index, &serves)| serves && Some(index) != but);
    others.map(|(index, _)| index).max_by_key(|&index| relay(site, index).weight(call.0))
}
