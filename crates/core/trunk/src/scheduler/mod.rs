//! The packet scheduler: a tree of machine, link and traffic class, like Linux's HTB over fq_codel.
//!
//! Every byte that a trunk sends is charged here, to the machine's shaper and to its link's. Queues therefore build
//! here and not in the network, and the order of service is ours: strict priority between classes, and fair queueing
//! within one. A packet that meets no queue is not copied.
//!
//! Packets also expire here: one that has waited too long to be of use is dropped from its queue, and counted.

mod bytes;
mod fair_queue;
mod last_mile;
mod link;
mod shaper;
#[cfg(test)]
mod tests;

use wire::{Instant, Rate, SiteId, Span, Timestamp, TrafficClass};

use self::bytes::BytesByLink;
pub use self::bytes::LinkBytes;
pub use self::last_mile::LastMile;
use self::link::Link;
pub use self::link::LinkLoad;
use self::shaper::Shaper;
use crate::{Content, Payload, Payloads, Peer};

/// How often waiting packets are served.
const SERVICE_INTERVAL: Span = Span::from_millis(1);

/// How often expired packets are removed from queues that are not being served.
const SWEEP_INTERVAL: Span = Span::from_millis(50);

/// The longest that audio may queue. Audio is not bursty, so a longer wait means overload, and a standing queue would
/// make all of it late. Other packets may wait at least this long, since deadlines are estimates.
const AUDIO_WAIT: Span = Span::from_millis(80);

/// How far ahead of the rate a shaper lets traffic run, in bursts. Small and urgent packets may run further than video,
/// so that they never wait for it. Padding may run least, so that it delays nothing else.
const BULK: f32 = 1.0;
const URGENT: f32 = 2.0;
const PADDING: f32 = 0.5;

/// A queue is served once the shaper allows this much of a burst, so that its packets share datagrams.
const BATCH: f32 = 0.5;

/// A bottleneck that some of an endpoint's trunks share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkId(pub u32);

impl LinkId {
    /// For trunks that have no bottleneck but the machine's own interface.
    pub const LOCAL: Self = Self(0);

    /// The link to another site.
    pub fn to_site(site: SiteId) -> Self {
        Self(u32::from(site.0) + 1)
    }

    /// The site that it leads to, if it is such a link.
    pub fn site(self) -> Option<SiteId> {
        self.0.checked_sub(1)?.try_into().ok().map(SiteId)
    }
}

/// A packet that waits for its turn.
pub struct Queued {
    /// Whom it is for.
    pub to: Peer,
    flow: u32,
    class: TrafficClass,
    content: Content,
    sent_at: Timestamp,
    deadline: Instant,
    pub(crate) expires: Instant,
    payload: Box<[u8]>,
}

impl Queued {
    pub(crate) fn new(to: Peer, payload: &Payload, expires: Instant) -> Self {
        let &Payload { sent_at, deadline, class, flow, content, head, body } = payload;
        Self { to, flow, class, content, sent_at, deadline, expires, payload: [head, body].concat().into() }
    }

    /// The packet, with its head and its body as one.
    pub fn payload(&self) -> Payload<'_> {
        let Self { sent_at, deadline, class, flow, content, .. } = *self;
        Payload { sent_at, deadline, class, flow, content, head: &[], body: &self.payload }
    }
}

#[derive(Default)]
pub struct Scheduler {
    machine: Shaper,
    /// The highest class that is waiting for the machine's shaper. Lower ones must not overtake it.
    blocked: Option<TrafficClass>,
    links: Vec<Option<Box<Link>>>,
    /// The links that have packets waiting, in the order of their turns.
    waiting: Vec<LinkId>,
    next_service: Instant,
    next_sweep: Instant,
    /// The packets that expired while they waited, by class.
    pub expired: [u64; TrafficClass::ALL.len()],
    /// Every byte so far.
    pub bytes_sent: u64,
    /// The same, by link and purpose.
    pub bytes: BytesByLink,
}

impl Scheduler {
    pub fn set_rate(&mut self, now: Instant, rate: Rate) {
        self.machine.set_rate(now, rate);
    }

    pub fn set_link_rate(&mut self, now: Instant, link: LinkId, rate: Rate) {
        self.link(link).set_rate(now, rate);
    }

    pub fn set_link_delay(&mut self, link: LinkId, delay: Span) {
        self.link(link).delay = delay;
    }

    pub fn space_probes(&mut self, link: LinkId, rate: Rate) {
        self.link(link).space_probes(rate);
    }

    pub fn set_shallow(&mut self, link: LinkId, is_shallow: bool) {
        self.link(link).shaper.is_shallow = is_shallow;
    }

    pub fn hold_video(&mut self, link: LinkId, holds: bool) {
        self.link(link).holds_video = holds;
    }

    /// Drops the video that waits for a link, and is of no use if it arrives at this time.
    pub fn expire_video(&mut self, id: LinkId, arrival: Instant) {
        let Some(link) = self.links.get_mut(id.0 as usize).and_then(Option::as_mut) else { return };
        if link.first_waiting().is_none() {
            return;
        }
        for class in [TrafficClass::Video, TrafficClass::VideoProtection] {
            link.queue(class).retain(|packet| {
                self.expired[class as usize] += u64::from(arrival > packet.deadline);
                arrival <= packet.deadline
            });
        }
    }

    /// Returns whether `payload` may go to its trunk at once. If not, it is queued for [`Self::serve`].
    #[inline]
    pub fn submit(&mut self, now: Instant, id: LinkId, to: Peer, payload: &Payload) -> bool {
        let size = payload.bundled_len();
        let class = self.existing(id).map_or(payload.class, |link| link.offer(now, payload.class, size));
        // A caller has a window of its own, and may have come here because the link's gateways are dead.
        let passes =
            matches!(to, Peer::Access(_)) && self.existing(id).is_some_and(|it| !it.is_open_to(class));
        let rank = if passes { TrafficClass::AudioProtection } else { class };
        if self.has_capacity(now, id, rank, allowance(class), |waiting| waiting <= rank) {
            self.charge_payload(now, id, payload);
            return true;
        }
        self.enqueue(now, id, to, payload, class);
        false
    }

    #[cold]
    fn enqueue(&mut self, now: Instant, id: LinkId, to: Peer, payload: &Payload, class: TrafficClass) {
        let link = self.link(id);
        let expires = (now + AUDIO_WAIT).max(match (class, payload.content) {
            (TrafficClass::Audio, _) => now,
            (_, Content::Media) => payload.deadline - link.delay,
            _ => payload.deadline,
        });
        let was_idle = link.first_waiting().is_none();
        link.queue(class).push(Queued { class, ..Queued::new(to, payload, expires) });
        if was_idle && !self.waiting.contains(&id) {
            self.waiting.push(id);
        }
        if !self.machine.is_within(now, allowance(class)) {
            self.blocked = Some(self.blocked.map_or(class, |blocked| blocked.min(class)));
        }
    }

    /// Passes to `send` the packets whose turn has come, and drops those that have expired.
    pub fn serve(&mut self, now: Instant, mut send: impl FnMut(Queued)) {
        if now < self.deadline() {
            return;
        }
        self.next_service = now + SERVICE_INTERVAL;
        self.blocked = TrafficClass::ALL.into_iter().find(|&class| !self.serve_class(now, class, &mut send));
        self.machine.set_backlogged(now, self.blocked.is_some());
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            let mut expired = self.expired;
            self.retain(|packet| {
                expired[packet.class as usize] += u64::from(now > packet.expires);
                now <= packet.expires
            });
            self.expired = expired;
        }
        let links = &mut self.links;
        self.waiting
            .retain(|id| links[id.0 as usize].as_mut().is_some_and(|link| !link.release_if_idle(now)));
    }

    /// Serves one class, round robin over the links. Returns false if the machine's shaper stopped it.
    fn serve_class(&mut self, now: Instant, class: TrafficClass, send: &mut impl FnMut(Queued)) -> bool {
        let (mut turns, mut idle_turns) = (0, 0);
        while idle_turns < self.waiting.len() {
            let id = self.waiting[0];
            let link = self.links[id.0 as usize].as_mut().expect("a link with a queue exists");
            let is_its_turn = link.first_waiting() == Some(class) && link.is_open_to(class);
            let bursts = allowance(class) - if turns < self.waiting.len() { BATCH } else { 0.0 };
            let has_capacity = is_its_turn
                && (turns < self.waiting.len() || link.is_being_served)
                && link.shaper.is_within(now, bursts);
            (link.is_being_served, turns) = (has_capacity, turns + 1);
            if has_capacity && !self.machine.is_within(now, allowance(class)) {
                return false;
            }
            if is_its_turn {
                link.shaper.set_backlogged(now, !has_capacity);
            }
            match has_capacity.then(|| link.queue(class).pop(now)).flatten() {
                Some(packet) if now > packet.expires => self.expired[class as usize] += 1,
                Some(packet) => {
                    self.charge_payload(now, id, &packet.payload());
                    send(packet);
                }
                None => {}
            }
            idle_turns = if has_capacity { 0 } else { idle_turns + 1 };
            self.waiting.rotate_left(1);
        }
        true
    }

    /// When [`Self::serve`] is next needed.
    pub fn deadline(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { self.next_service }
    }

    /// Whether a retransmission or parity of this `class` may be sent now. It goes ahead of that class's queue.
    pub fn allows_repair(&mut self, now: Instant, id: LinkId, class: TrafficClass) -> bool {
        self.has_capacity(now, id, class, URGENT, |waiting| waiting < class)
    }

    /// Whether a link has capacity that nothing else wants.
    pub fn allows_padding(&mut self, now: Instant, id: LinkId) -> bool {
        self.has_capacity(now, id, TrafficClass::BestEffort, PADDING, |_| true)
    }

    /// Charges for a retransmission or parity.
    pub fn charge(&mut self, now: Instant, id: LinkId, class: TrafficClass, bytes: usize) {
        self.bytes.of(id).repair += bytes as u64;
        if let Some(link) = self.spend(now, id, bytes) {
            link.note_offered(now, class, bytes);
        }
    }

    /// Charges for a datagram's own headers and acknowledgement.
    #[inline]
    pub fn charge_overhead(&mut self, now: Instant, id: LinkId, bytes: usize) {
        self.bytes.of(id).framing += bytes as u64;
        self.spend_on_overhead(now, id, bytes);
    }

    #[inline]
    fn spend_on_overhead(&mut self, now: Instant, id: LinkId, bytes: usize) {
        if let Some(link) = self.spend(now, id, bytes) {
            link.note_offered(now, TrafficClass::Control, bytes);
            link.overhead.add(now, bytes);
        }
    }

    /// Charges for a datagram that has only an acknowledgement or a probe.
    pub fn charge_bare(&mut self, now: Instant, id: LinkId, bytes: usize) {
        let is_charged = self.existing(id).is_none_or(|link| link.charges_for_bare(now, bytes));
        self.bytes.of(id).framing += bytes as u64;
        self.spend_on_overhead(now, if is_charged { id } else { LinkId::LOCAL }, bytes);
    }

    /// Charges for padding, which is no demand on the link.
    pub fn charge_padding(&mut self, now: Instant, id: LinkId, bytes: usize) {
        self.bytes.of(id).framing += bytes as u64;
        self.spend(now, id, bytes);
    }

    /// Notes that so many of the bytes that were charged went to a caller.
    pub fn note_sent_to_caller(&mut self, now: Instant, id: LinkId, bytes: usize) {
        if let Some(link) = self.existing(id) {
            link.sent_to_callers.add(now, bytes);
        }
    }

    /// Removes the unexpired packets for `peer` from the queues, and appends them to `into`.
    pub fn recall(&mut self, now: Instant, peer: Peer, into: &mut Payloads) {
        self.retain(|packet| {
            if packet.to == peer && now < packet.deadline {
                into.push(packet.sent_at, &packet.payload);
            }
            packet.to != peer || now >= packet.deadline
        });
    }

    pub fn link_rate(&mut self, id: LinkId) -> Rate {
        self.existing(id).and_then(|link| link.rate).unwrap_or_default()
    }

    pub fn probe_spacing(&mut self, id: LinkId) -> Span {
        self.existing(id).map_or(Span::ZERO, |link| link.probe_spacing)
    }

    pub fn waiting_links(&self) -> &[LinkId] {
        &self.waiting
    }

    pub fn first_waiting(&self, id: LinkId) -> Option<TrafficClass> {
        self.links.get(id.0 as usize)?.as_ref()?.first_waiting()
    }

    pub fn queued_bytes(&self, id: LinkId) -> u64 {
        self.links.get(id.0 as usize).and_then(Option::as_ref).map_or(0, |link| link.queued_bytes())
    }

    pub fn load(&self, now: Instant, id: LinkId) -> LinkLoad {
        self.links.get(id.0 as usize).and_then(Option::as_ref).map(|link| link.load(now)).unwrap_or_default()
    }

    /// Whether both shapers are within so many `bursts`, and no waiting class `is_ahead`.
    #[inline]
    fn has_capacity(
        &mut self,
        now: Instant,
        id: LinkId,
        class: TrafficClass,
        bursts: f32,
        is_ahead: impl Fn(TrafficClass) -> bool,
    ) -> bool {
        !self.blocked.is_some_and(&is_ahead)
            && self.machine.is_within(now, bursts)
            && self.existing(id).is_none_or(|link| {
                link.is_open_to(class)
                    && !link.first_waiting().is_some_and(&is_ahead)
                    && link.shaper.is_within(now, bursts)
            })
    }

    #[inline]
    fn charge_payload(&mut self, now: Instant, id: LinkId, payload: &Payload) {
        self.bytes.of(id).count(payload);
        let bytes = payload.bundled_len();
        if let Some(link) = self.spend(now, id, bytes) {
            link.payload.add(now, bytes);
        }
    }

    #[inline]
    fn spend(&mut self, now: Instant, id: LinkId, bytes: usize) -> Option<&mut Link> {
        self.bytes_sent += bytes as u64;
        self.machine.charge(now, bytes);
        let link = self.existing(id)?;
        link.shaper.charge(now, bytes);
        link.sent.add(now, bytes);
        Some(link)
    }

    fn retain(&mut self, mut keep: impl FnMut(&Queued) -> bool) {
        for id in &self.waiting {
            let link = self.links[id.0 as usize].as_mut().expect("a link with a queue exists");
            TrafficClass::ALL.into_iter().for_each(|class| link.queue(class).retain(&mut keep));
        }
    }

    #[inline]
    fn existing(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(id.0 as usize)?.as_deref_mut()
    }

    fn link(&mut self, id: LinkId) -> &mut Link {
        let index = id.0 as usize;
        if self.links.len() <= index {
            self.links.resize_with(index + 1, || None);
        }
        self.links[index].get_or_insert_default()
    }
}

fn allowance(class: TrafficClass) -> f32 {
    if class < TrafficClass::Video { URGENT } else { BULK }
}
