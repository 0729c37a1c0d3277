//! Carries one party's packets, by its [`MediaRecord`] and its paths. It can't see the rest of the session, which is control.
//!
//! A settled party's usual packet meets nothing else. Any other takes the same steps, with control's between them.

use std::net::SocketAddr;

use party::{Dated, Media, MediaRecord, News, Sending, Terms, Verdict};
use stun_types::message::TransactionId;
use wire::{Instant, RelayId, Timestamp, Trouble};

use crate::custody::{Right, fitting_floor, sent_by};
use crate::newcomer::is_in_step;
use crate::path::Paths;
use crate::session::Shared;
use crate::{Action, Delivery, Message, Title, Watched};

pub struct Carrier<'a> {
    /// Its session's slot, which its challenges name.
    pub slot: usize,
    pub terms: Terms,
    pub media: &'a mut MediaRecord,
    pub paths: &'a mut Paths,
}

/// From the party.
impl Carrier<'_> {
    /// Takes a `packet` for a settled party's own, and gives its path's place, if it goes on with a known stream from an
    /// address that is not in question. Otherwise nothing changes, and control must decide.
    #[inline(always)]
    pub fn recognise(&mut self, arrived: Instant, from: SocketAddr, packet: &[u8]) -> Option<usize> {
        let is_known = self.media.classifier.knows(packet) && is_in_step(packet, self.media.position);
        is_known.then(|| self.paths.on_settled_media(arrived, from))?
    }

    /// Dates a `packet` from the path in this `place`, unless it is malformed.
    #[inline(always)]
    pub fn date(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        place: usize,
        packet: &[u8],
    ) -> Option<Dated> {
        let path = self.paths.in_place(place);
        let way = (wire::framing::is_tunnelled(path.address), self.terms.link);
        let Some(dated) = self.media.date((now, arrived), &mut path.last_mile, way, packet) else {
            shared.counters.malformed += 1;
            return None;
        };
        if dated.needs_echo(shared.backlog.unwrap_or_default()) || path.needs_consent(now) {
            shared.challenge(now, self.slot, path);
        }
        Some(dated)
    }

    /// Takes an echo, and says whether it validates its address.
    pub fn take_echo(&mut self, now: Instant, shared: &Shared, from: SocketAddr, id: TransactionId) -> bool {
        let least = self.paths.source(from).map(|path| path.last_mile.least().unwrap_or_default());
        let is_counted = self.terms.is_edge && shared.backlog.is_none();
        let best = self.paths.best(now).filter(|path| is_counted && path.address == from);
        let echoes = best.and_then(|path| path.last_mile.echoes_with(now, id.into()));
        if !self.paths.on_echo(now, from, id) {
            return false;
        }
        self.paths.echoes = self.paths.echoes.then(echoes.unwrap_or_default());
        if let Some((path, least)) = self.paths.source(from).zip(least) {
            self.media.on_echo(now, &mut path.last_mile, least);
        }
        true
    }

    /// Gives a `packet` of an admitted party if it goes on now, and any news for control.
    #[inline(always)]
    pub fn judge(
        &mut self,
        times: (Instant, Instant),
        shared: &mut Shared,
        dated: Dated,
        packet: &[u8],
    ) -> (Option<Media>, Option<News>) {
        let (verdict, news) = self.media.judge(times, &self.terms, dated, packet, shared.backlog.is_some());
        match verdict {
            Verdict::Pass(media) => return (Some(media), news),
            Verdict::Held => shared.counters.shaped += 1,
            Verdict::OverRate => shared.counters.over_rate += 1,
            Verdict::Repeat => shared.counters.repeats += 1,
        }
        (None, news)
    }
}

/// To the party.
impl Carrier<'_> {
    /// Where a packet must go, if control does not send it `elsewhere`. Of all its copies, one goes on.
    pub fn route(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        (title, sent): (Title, Timestamp),
        packet: &[u8],
        elsewhere: Option<Delivery>,
    ) -> Delivery {
        if self.media.is_copy_for_party(sent.earliest(), packet, title == Title::Handed) {
            shared.counters.repeats += 1;
            return Delivery::Repeat;
        }
        if let Title::Named(Some(standby)) = title {
            match self.right(now, shared, standby, sent) {
                Right::Send => {}
                Right::Wait => return Delivery::Later,
                Right::Lend => {
                    self.media.note_lent(now, packet);
                    return Delivery::Through(standby);
                }
            }
        }
        if let Some(Delivery::Through(_)) = elsewhere {
            self.media.note_handed_on(now, packet);
        }
        elsewhere.unwrap_or(Delivery::Here { home: self.terms.home })
    }

    /// What it may do with a packet that was `sent` then, and that the `standby` may take or have taken.
    fn right(&mut self, now: Instant, shared: &mut Shared, standby: RelayId, sent: Timestamp) -> Right {
        if standby.site != shared.me.site {
            return Right::Send;
        }
        if let Some(siblings) =
            shared.custody.keep(now, (&shared.directory, shared.directories), shared.me, standby)
        {
            siblings.into_iter().for_each(|it| shared.liveness.watch(now, Watched::Sibling(it)));
        }
        if !shared.custody.needs_lease(standby) || shared.custody.is_waived(now, standby, sent) {
            return Right::Send;
        }
        // A slow sender's extra time is in the error, so its packet would wait for a send time that is still to come.
        let sent = sent_by(now, sent);
        let (in_force, floor) = self.media.floor.on_packet(now, standby, fitting_floor(now, sent));
        floor.into_iter().for_each(|floor| {
            shared.tell(standby, Message::Floor { leg: self.terms.leg, floor, is_confirmed: false })
        });
        let reading = Some(shared.custody.readings);
        if self.media.floor.waited_at == reading {
            return Right::Wait;
        }
        let has_failed = |it| shared.liveness.has_failed(Watched::Sibling(it));
        let (right, renewer) = shared.custody.right(now, (standby, in_force), sent, has_failed);
        shared.actions.extend(renewer.map(|sibling| Action::Probe { sibling, unless_since: now }));
        self.media.floor.waited_at = reading.filter(|_| right == Right::Wait);
        right
    }

    /// Sends a packet that the other party `sent` then, unless it would be late. Says whether it is in time.
    pub fn send(&mut self, now: Instant, shared: &mut Shared, sent: Instant, packet: &[u8]) -> bool {
        if !rtp::pieces::is_piece(packet) {
            return self.send_whole(now, shared, sent, packet);
        }
        self.media.join(now, packet).is_none_or(|whole| self.send_whole(now, shared, sent, &whole))
    }

    /// Sends what has waited for the party to prove itself.
    pub fn release_withheld(&mut self, now: Instant, shared: &mut Shared) {
        for (sent, packet) in self.media.take_withheld() {
            shared.counters.late += u64::from(!self.send_whole(now, shared, sent, &packet));
        }
    }

    fn send_whole(&mut self, now: Instant, shared: &mut Shared, sent: Instant, packet: &[u8]) -> bool {
        let Some(path) = self.paths.best(now) else { return false };
        // What the party has sent since then has yet to be read.
        if path.watch_silence(now - shared.backlog.unwrap_or_default())
            || (path.needs_signature(now) && !path.is_given_up(now))
        {
            shared.challenge(now, self.slot, path);
        }
        // SCTP answers what it is sent, and a party with only a data channel has no other proof to give.
        let is_only_data = || rtp::is_dtls_data(packet) && self.media.classifier.streams().is_empty();
        if path.is_deserted(now) || (path.may_be_anothers(now) && !(is_only_data() && path.may_be_woken(now)))
        {
            if path.is_kept_alive(now) {
                shared.report(self.terms.leg, Trouble::WithoutConsent);
            }
            return false;
        }
        if path.is_claimed() {
            return self.media.withhold(sent, packet);
        }
        let sender = shared.sender(now, path.address);
        let sending = self.media.send((now, sent), &self.terms, &path.last_mile, packet, sender);
        match sending {
            Sending::Repeat => shared.counters.repeats += 1,
            Sending::Late { is_lasting: true } => shared.report(self.terms.leg, Trouble::Late),
            Sending::Sent | Sending::Late { is_lasting: false } => {}
        }
        !matches!(sending, Sending::Late { .. })
    }
}
