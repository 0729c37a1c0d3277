//! A packet for the party: which relay sends it, and whether it is still in time.

use rtp::Protocol;
use wire::{Instant, Kind, RelayId, Span, Timestamp, Trouble};

use super::{DTLS_LIFETIME, Session, Shared, classify, downlink_in};
use crate::custody::{Right, sent_by};
use crate::downlink::Downlink;
use crate::rebinding::{Held, MOST_HELD};
use crate::{Action, Delivery, Message, Title, Watched};

/// A party that is away gets no video while its link has this much queue, as with the library. Video can fill a queue
/// faster than challenges can follow it, and nothing else limits it if the relays at the party's home are down.
const VIDEO_QUEUE: Span = Span::from_millis(70);

/// The operator is told once all packets for a party have been late for this long.
const LATE_FOR: Span = Span::from_secs(1);

impl Session {
    /// Where a packet for the party must go. Of all its copies, one goes on.
    pub fn route(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        (title, sent): (Title, Timestamp),
        packet: &[u8],
    ) -> Delivery {
        let elsewhere = self.redirect(now, shared);
        if elsewhere.is_none() {
            self.note_delivery(now, shared);
            self.challenge_originals(now, shared, None);
        }
        self.downlink.iter_mut().filter(|_| title == Title::Handed).for_each(|it| it.lent.remove(packet));
        self.downlink.iter_mut().for_each(|it| it.recent.allow_retransmission(sent.earliest(), packet));
        let is_repeat = |it: &Downlink| it.recent.contains(packet) || it.lent.contains(packet);
        if self.downlink.as_deref().is_some_and(is_repeat) {
            shared.counters.repeats += 1;
            return Delivery::Repeat;
        }
        if let Title::Named(Some(standby)) = title {
            match self.right(now, shared, standby, sent) {
                Right::Send => {}
                Right::Wait => return Delivery::Later,
                Right::Lend => {
                    downlink_in(&mut self.downlink, &self.claims).lent.insert(now, packet);
                    return Delivery::Through(standby);
                }
            }
        }
        if let Some(Delivery::Through(_)) = elsewhere {
            downlink_in(&mut self.downlink, &self.claims).recent.insert(now, packet);
        }
        elsewhere.unwrap_or(Delivery::Here { home: self.claims.homes[0] })
    }

    /// What it may do with a packet that was `sent` then, and that the `standby` may take or have taken.
    fn right(&mut self, now: Instant, shared: &mut Shared, standby: RelayId, sent: Timestamp) -> Right {
        if standby.site != shared.me.site {
            return Right::Send;
        }
        for sibling in shared.custody.keep(now, &shared.directory, shared.me, standby).into_iter().flatten() {
            shared.liveness.watch(now, Watched::Sibling(sibling));
        }
        if !shared.custody.needs_lease(standby) || shared.custody.is_waived(now, standby, sent) {
            return Right::Send;
        }
        // A slow sender's extra time is in the error, so its packet would wait for a send time that is still to come.
        let sent = sent_by(now, sent);
        let (in_force, floor) = self.floor.on_packet(now, standby, sent);
        floor.into_iter().for_each(|floor| {
            shared.tell(standby, Message::Floor { leg: self.leg(), floor, is_confirmed: false })
        });
        let reading = Some(shared.custody.readings);
        if self.floor.waited_at == reading {
            return Right::Wait;
        }
        let has_failed = |it| shared.liveness.has_failed(Watched::Sibling(it));
        let (right, renewer) = shared.custody.right(now, (standby, in_force), sent, has_failed);
        shared.actions.extend(renewer.map(|sibling| Action::Probe { sibling, unless_since: now }));
        self.floor.waited_at = reading.filter(|_| right == Right::Wait);
        right
    }

    /// Sends the party a packet that the other party `sent` then, unless it would be late. Says whether it is in time.
    pub fn send(&mut self, now: Instant, shared: &mut Shared, sent: Instant, packet: &[u8]) -> bool {
        if let Some(rebinding) = &mut self.rebinding {
            return rebinding.hold(Held::ForParty { sent }, packet);
        }
        if !rtp::pieces::is_piece(packet) {
            return self.send_whole(now, shared, sent, packet);
        }
        let downlink = downlink_in(&mut self.downlink, &self.claims);
        let whole = downlink.is_new(now, packet).then(|| downlink.joiner.join(now, packet)).flatten();
        whole.is_none_or(|whole| self.send_whole(now, shared, sent, &whole))
    }

    /// Sends what has waited for the party to prove itself.
    pub(super) fn release_withheld(&mut self, now: Instant, shared: &mut Shared) {
        let withheld = self.downlink.as_mut().map(|it| std::mem::take(&mut it.withheld));
        for (sent, packet) in withheld.unwrap_or_default() {
            shared.counters.late += u64::from(!self.send_whole(now, shared, sent, &packet));
        }
    }

    fn send_whole(&mut self, now: Instant, shared: &mut Shared, sent: Instant, packet: &[u8]) -> bool {
        let is_away = self.is_away(shared);
        let Some(path) = self.paths.best(now) else { return false };
        // What the party has sent since then has yet to be read.
        if path.watch_silence(now - shared.backlog.unwrap_or_default())
            || (path.needs_signature(now) && !path.is_given_up(now))
        {
            shared.challenge(now, self.slot, path);
        }
        // SCTP answers what it is sent, and a party with only a data channel has no other proof to give.
        let is_only_data = || rtp::is_dtls_data(packet) && self.classifier.streams().is_empty();
        if path.is_deserted(now) || (path.may_be_anothers(now) && !(is_only_data() && path.may_be_woken(now)))
        {
            if path.is_kept_alive(now) {
                shared.report(self.claims.leg, Trouble::WithoutConsent);
            }
            return false;
        }
        let downlink = downlink_in(&mut self.downlink, &self.claims);
        if path.is_claimed() {
            let has_room = downlink.withheld.len() < MOST_HELD;
            downlink.withheld.extend(has_room.then(|| (sent, packet.to_vec())));
            return has_room;
        }
        let is_video = classify(&mut downlink.classifier, now, packet) == Some(Kind::Video);
        let sent = if is_video { sent } else { downlink.overtaking.date(now, sent, packet) };
        // A failover replays to all parties at once. No challenge has met the queue that this makes on a full link.
        let took_over = if self.election.is_edge() { self.took_over } else { now };
        let replay_queue = if is_away { took_over - sent } else { Span::ZERO };
        let last_mile =
            path.downlink_delay(now, is_away.then_some(self.link)) + replay_queue + self.stalls.margin();
        let expires = match Protocol::of(packet) {
            Protocol::Dtls if !rtp::is_channel_data(packet) => {
                sent + DTLS_LIFETIME + self.claims.deadline.extra()
            }
            _ => sent + (self.claims.deadline.span() - last_mile),
        };
        if self.late.is_some_and(|(first, last)| (last..now).contains(&(first + LATE_FOR))) && now >= expires
        {
            shared.report(self.claims.leg, Trouble::Late);
        }
        self.late = (now >= expires).then(|| (self.late.map_or(now, |(first, _)| first), now));
        let is_sent = now < expires && !(is_video && is_away && path.downlink_queue(now) >= VIDEO_QUEUE);
        if is_sent && self.handshake.is_copy(packet) {
            shared.counters.repeats += 1;
        } else if is_sent {
            downlink.push(now, packet, is_video, expires, shared.sender(now, path.address));
            self.reordered_until = downlink.resequencer.deadline();
        }
        is_sent
    }
}
