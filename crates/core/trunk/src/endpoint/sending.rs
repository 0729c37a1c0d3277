//! The send path, from the owner through the [scheduler](crate::scheduler) to a trunk, and its rate controls.

use wire::{Instant, MAX_PAYLOAD, Outbox, Rate, Span, TrafficClass};

use super::Endpoint;
use crate::{AccessId, LinkBytes, LinkId, LinkLoad, Payload, Payloads, Peer, Queued};

/// How often a link that is being probed is topped up with padding.
const PADDING_INTERVAL: Span = Span::from_millis(1);

/// A padding datagram is sized to take about this long to send, within bounds that fit any MTU.
const PADDING_TIME: Span = Span::from_millis(4);
const PADDING_BYTES: (u64, u64) = (100, 1_100);

/// The most datagrams of padding for one link in one advance, so that a late thread is not held up further.
const MOST_PADDING: usize = 256;

impl Endpoint {
    /// Accepts a payload, unless it is too long or there is no session. A silent trunk still sends.
    pub fn send(&mut self, now: Instant, to: Peer, payload: Payload) -> bool {
        if payload.head.len() + payload.body.len() > MAX_PAYLOAD {
            return false;
        } else if let Peer::Access(id) = to
            && let Some(fast_path) = self.trunks.fast_path_mut(id.slot).filter(|it| it.id() == id)
        {
            match self.shared.scheduler.submit(now, LinkId::LOCAL, to, &payload) {
                true if fast_path.send(now, &payload) => {
                    self.now = now;
                    self.ready.push(id.slot);
                }
                true => self.pass_to_session(now, id.slot, &payload),
                false => {}
            }
            return true;
        }
        let Some(slot) = self.trunks.pick(to, payload.flow) else { return false };
        let Some(session) = self.trunks[slot].open_session(now) else { return false };
        if self.shared.scheduler.submit(now, session.link, to, &payload) {
            self.pass_to_session(now, slot, &payload);
        }
        true
    }

    #[inline]
    fn pass_to_session(&mut self, now: Instant, slot: u32, payload: &Payload) {
        let trunk = &mut self.trunks[slot];
        if trunk.session.as_mut().is_some_and(|session| session.send(now, trunk.peer, payload)) {
            self.now = now;
            self.make_ready(slot);
        }
    }

    /// Schedules a payload that the owner sends itself, to a caller whose `id` was [reserved](Self::reserve). Returns
    /// whether it may go now. If not, it is queued, and [`Self::poll_plain`] returns it later.
    pub fn schedule_plain(&mut self, now: Instant, id: AccessId, link: LinkId, payload: &Payload) -> bool {
        self.shared.scheduler.submit(now, link, Peer::Access(id), payload)
    }

    /// The next payload queued by [`Self::schedule_plain`] that may now be sent.
    pub fn poll_plain(&mut self) -> Option<Queued> {
        self.plain.pop_front()
    }

    /// Removes the unexpired payloads for `peer` from the scheduler's queues, and appends them to `into`.
    pub fn recall(&mut self, now: Instant, peer: Peer, into: &mut Payloads) {
        self.shared.scheduler.recall(now, peer, into);
    }

    /// Sets the rate of the shaper for the whole machine.
    pub fn set_rate(&mut self, now: Instant, rate: Rate) {
        self.shared.scheduler.set_rate(now, rate);
    }

    /// Sets the bottleneck link that the trunk to `peer` crosses.
    pub fn set_link(&mut self, peer: Peer, link: LinkId) {
        for slot in self.members(peer) {
            let trunk = &mut self.trunks[slot];
            trunk.link = link;
            trunk.session.iter_mut().for_each(|session| session.link = link);
        }
    }

    /// Sets the rate of the shaper for `link`. If `probed` is given, unused bandwidth is filled with padding to it.
    pub fn set_link_rate(&mut self, now: Instant, link: LinkId, rate: Rate, probed: Option<Peer>) {
        self.shared.scheduler.set_link_rate(now, link, rate);
        self.padded.retain(|&(other, _)| other != link);
        self.padded.extend(probed.map(|peer| (link, peer)));
    }

    /// Sets the one-way delay of `link`. Media that waits for it is dropped once it could not cross in time.
    pub fn set_link_delay(&mut self, link: LinkId, delay: Span) {
        self.shared.scheduler.set_link_delay(link, delay);
    }

    /// Sets whether `link` is sent its packets one at a time, from the next change of its rate on.
    pub fn set_shallow(&mut self, link: LinkId, is_shallow: bool) {
        self.shared.scheduler.set_shallow(link, is_shallow);
    }

    /// Sets whether video for `link`, and all of a lower class, waits in the scheduler.
    pub fn hold_video(&mut self, link: LinkId, holds: bool) {
        self.shared.scheduler.hold_video(link, holds);
    }

    /// Drops the video that waits for a link, and is of no use if it arrives at this time.
    pub fn expire_video(&mut self, link: LinkId, arrival: Instant) {
        self.shared.scheduler.expire_video(link, arrival);
    }

    /// Spaces the probes and acknowledgements of each trunk on `link`, so that they take only a small part of `rate`.
    pub fn space_probes(&mut self, link: LinkId, rate: Rate) {
        self.shared.scheduler.space_probes(link, rate);
    }

    /// The recent offered load on `link`.
    pub fn link_load(&self, now: Instant, link: LinkId) -> LinkLoad {
        self.shared.scheduler.load(now, link)
    }

    /// Whether packets of this `class`, or a higher one, are waiting for `link`.
    pub fn has_waiting(&self, link: LinkId, class: TrafficClass) -> bool {
        self.shared.scheduler.first_waiting(link).is_some_and(|first| first <= class)
    }

    /// The bytes that wait for `link`.
    pub fn queued_bytes(&self, link: LinkId) -> u64 {
        self.shared.scheduler.queued_bytes(link)
    }

    /// The links that have packets waiting.
    pub fn waiting_links(&self) -> &[LinkId] {
        self.shared.scheduler.waiting_links()
    }

    /// Counts bytes that the owner has sent through the same interface by other means.
    pub fn charge(&mut self, now: Instant, bytes: usize) {
        self.shared.scheduler.charge_overhead(now, LinkId::LOCAL, bytes);
    }

    /// Every byte that has been sent within sessions, with its headers.
    pub fn bytes_sent(&self) -> u64 {
        self.shared.scheduler.bytes_sent
    }

    /// The same, by link and purpose.
    pub fn bytes_by_link(&self) -> impl Iterator<Item = (LinkId, LinkBytes)> {
        self.shared.scheduler.bytes.iter()
    }

    /// How many packets of this class have expired in the scheduler's queues.
    pub fn expired(&self, class: TrafficClass) -> u64 {
        self.shared.scheduler.expired[class as usize]
    }

    /// When the scheduler next has work. Throughput is lost if this is missed by much.
    pub fn scheduler_deadline(&self) -> Instant {
        let padding = if self.padded.is_empty() { Instant::NEVER } else { self.next_padding };
        self.shared.scheduler.deadline().min(padding)
    }

    /// Passes the packets that the scheduler releases to their trunks.
    pub(super) fn serve_queues(&mut self, now: Instant) {
        self.plain.clear();
        let Self { shared, trunks, ready, plain, .. } = self;
        shared.scheduler.serve(now, |packet| {
            let Some(slot) = trunks.pick(packet.to, packet.payload().flow) else {
                return plain.push_back(packet);
            };
            let trunk = &mut trunks[slot];
            let has_work = trunk
                .open_session(now)
                .is_some_and(|session| session.send(now, packet.to, &packet.payload()));
            if has_work && !std::mem::replace(&mut trunk.ready, true) {
                ready.push(slot);
            }
        });
    }

    pub(super) fn pad(&mut self, now: Instant, out: &mut Outbox) {
        if self.padded.is_empty() || now < self.next_padding {
            return;
        }
        self.next_padding = now + PADDING_INTERVAL;
        for (link, peer) in self.padded.clone() {
            let Some(slot) = self.trunks.find(peer) else { continue };
            let Some(session) = self.trunks[slot].open_session(now) else { continue };
            let bytes = self.shared.scheduler.link_rate(link).bytes_in(PADDING_TIME);
            let bytes = bytes.clamp(PADDING_BYTES.0, PADDING_BYTES.1) as usize;
            for _ in 0..MOST_PADDING {
                if !self.shared.scheduler.allows_padding(now, link) {
                    break;
                }
                session.pad(now, bytes, out, &mut self.shared);
            }
            self.set_timer(now, slot);
        }
    }
}
