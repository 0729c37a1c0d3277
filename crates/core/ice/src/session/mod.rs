//! One party's session at one candidate. Its packets need only its media record and its paths ([`crate::carrier`]). All the
//! rest is control: its checks and timers here, its unusual packets in `from_party` and `to_party`, and its `election`.

mod audio_clock;
mod first_answer;
mod from_party;
mod new_streams;
mod terms;
mod to_party;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use party::{ClockReading, MediaRecord};
use rand::Rng;
use rand_chacha::ChaCha20Rng;
use rtp::age::Stalls;
use stun_types::message::TransactionId;
use wire::access::Reason;
use wire::{
    Address, Directory, IceClaims, Instant, Leg, PublicKey, RelayId, SiteId, Span, Trouble, VideoRate,
};

use self::first_answer::FirstAnswer;
use self::new_streams::NewStreams;
use crate::custody::Custody;
use crate::denials::Shown;
use crate::dtls::RecordNumbers;
use crate::election::{Calm, Election, Succession};
use crate::floating::{Afloat, Floating, LOOK_EVERY, Outbox};
use crate::liveness::Liveness;
use crate::message::OwnPassword;
use crate::newcomer::Newcomer;
use crate::path::{CHECK_INTERVAL, Path, Paths};
use crate::rebinding::Rebinding;
use crate::stun::{self, Check};
use crate::{Action, Counters, Lead, Message};

/// A party that has not been heard for this long has gone. By then it has forgotten this candidate too.
pub const FORGOTTEN: Span = Span::from_secs(20);

/// A party has given up waiting for the answer to a check that is this old.
const STALE_CHECK: Span = Span::from_secs(1);

/// A stream that has been silent for this long has stopped. A muted Opus sender sends a packet every 400 ms.
pub const STOPPED: Span = Span::from_millis(500);

/// Consent is renewed 5 s before a silent party is forgotten, so this leaves time for several tries.
const CONSENT_REVIEW: Span = Span::from_secs(1);

/// What all sessions share.
pub struct Shared {
    pub me: RelayId,
    pub directory: Arc<Directory>,
    /// How often that has changed. It wraps.
    pub directories: u32,
    pub liveness: Liveness,
    pub custody: Custody,
    pub succession: Succession,
    /// This relay has lost the others. Every edge then seems to have failed, but it must draw no party from one.
    pub is_cut_off: bool,
    /// How long its input waits, while it is short of CPU time. Echoes are then late by its own fault, and challenges
    /// would add to its work.
    pub backlog: Option<Span>,
    pub busy: crate::election::Busy,
    /// The RTT to each site at which a party has candidates.
    pub round_trips: BTreeMap<SiteId, Span>,
    pub actions: VecDeque<Action>,
    pub floating: Floating,
    pub outbox: Outbox,
    pub counters: Counters,
    pub random: ChaCha20Rng,
}

impl Shared {
    pub fn tell(&mut self, relay: RelayId, message: Message) {
        self.actions.push_back(Action::Send { site: relay.site, to: Address::Relay(relay.index), message });
    }

    /// Counts a check or a packet that is not served, and tells the relay why.
    pub fn report(&mut self, leg: Leg, trouble: Trouble) {
        self.report_of_user(leg, None, trouble);
    }

    /// The same for a refusal, whose record names its `user`.
    pub fn report_of_user(&mut self, leg: Leg, user: Option<wire::UserId>, trouble: Trouble) {
        let counters = &mut self.counters;
        match trouble {
            Trouble::Refused(_) | Trouble::WrongLane => counters.expired_checks += 1,
            Trouble::WrongPassword | Trouble::Unsigned | Trouble::SharedAddress => {
                counters.forged_checks += 1
            }
            Trouble::NoEcho => counters.checks_without_echo += 1,
            Trouble::WithoutConsent => counters.without_consent += 1,
            Trouble::TooLarge => counters.too_large += 1,
            // The relay counts each of those packets.
            Trouble::Late => {}
            // Only an edge or a TURN server has these.
            Trouble::CutOff | Trouble::OverQuota => {}
        }
        self.actions.push_back(Action::Troubled(leg, user, trouble));
    }

    /// A function that sends packets `to` a party, and drops those that have expired.
    pub fn sender(&mut self, now: Instant, to: SocketAddr) -> impl FnMut(&[u8], Instant) {
        move |packet, expires| match now < expires {
            true => self.outbox.push_until(to, packet, expires),
            false => self.counters.late += 1,
        }
    }

    /// Sends a challenge on a `path` of the session in `slot`, if that amplifies nothing.
    pub fn challenge(&mut self, now: Instant, slot: usize, path: &mut Path) {
        let (id, signed) =
            path.write_challenge(now, (slot as u128) << 64 | u128::from(self.random.random::<u64>()));
        let challenge = match &signed {
            Some(signed) => &signed[..],
            None => &rtp::challenge(id)[..],
        };
        if path.permits(now, challenge) {
            path.last_mile.note_challenge(now, id.into());
            self.outbox.push(path.address, challenge);
            if path.doubles_challenges(now) {
                self.outbox.push(path.address, challenge);
            }
        }
    }
}

/// An echo names no party, so a challenge's identifier is its session's slot and then 64 random bits.
pub fn slot_of_challenge(id: TransactionId) -> usize {
    (u128::from(id) >> 64) as usize
}

/// What packets need comes first, and then what the review of a calm party does, up to the start of its election.
#[repr(C)]
pub struct Session {
    pub paths: Paths,
    pub media: MediaRecord,
    /// There is one if its checks have come to a floating address.
    pub afloat: Option<Box<Afloat>>,
    pub slot: usize,
    /// When its next timer is due.
    pub alarm: Instant,
    pub calm: Option<Calm>,
    /// Which standby was last told its audio's clock, and what.
    pub told_clock: Option<(RelayId, ClockReading)>,
    pub election: Election,
    /// Its slot in the relay's flow table, once it is announced.
    pub flow: u32,
    pub claims: IceClaims,
    pub key: stun::Key,
    /// All its credentials, if it has had several. A check with any of them may come again at any time.
    pub shown: Shown,
    /// The last that was of another user than those claims, with its key and its signer. That user may still be there.
    pub previous: Option<Box<(IceClaims, stun::Key, Option<PublicKey>)>>,
    /// The relay has been told that it is denied, and will end it.
    pub is_denied: bool,
    /// It has outlived a denied user. An edge that has yet to hear of the denial may announce her address.
    pub has_expelled: bool,
    /// The issuer that is known to have signed those claims.
    pub signer: Option<PublicKey>,
    /// The party's own password, if its page has given that.
    pub own_password: Option<Box<OwnPassword>>,
    /// See [`Check::follows_media`].
    pub follows_media: bool,
    /// The generation of its latest check. A party that dials again has another.
    pub dial: u64,
    /// Its latest check was a sidecar's.
    pub is_sidecar: bool,
    /// Its credential has expired, or its issuer was removed, so it gets no answer unless its edge says that the call was admitted.
    pub is_expired: bool,
    /// The relay has been told of it.
    pub is_announced: bool,
    /// The site that the relay takes for its home.
    pub told_home: SiteId,
    /// The false claims to its stream from unknown addresses, since its last check.
    pub wrong_guesses: u8,
    pub rebinding: Option<Box<Rebinding>>,
    pub newcomer: Option<Newcomer>,
    /// An SSRC that seemed a newcomer's, and when the party's own stream first went on beside it.
    pub adding: Option<(u32, Instant)>,
    /// The SSRCs by which the table finds it.
    pub named_streams: Vec<u32>,
    /// When it began, or its page last asked this candidate to stand by.
    pub wanted: Instant,
    /// Whether its page has asked this candidate to stand by.
    pub is_standing_by: bool,
    /// The RTT of the link to its home site, if it is away. Until that is known, all of its path is taken to be the link.
    pub link: Span,
    /// Its [lone edge](Self::lone_edge), as the table has counted it.
    pub counted_edge: Option<RelayId>,
    first_answer: FirstAnswer,
    new_streams: Option<Box<NewStreams>>,
    records: RecordNumbers,
    /// Until when its first stream is expected, after a handshake. That is dated by the last echo before it.
    pub expects_media_until: Instant,
}

impl Session {
    pub fn new(now: Instant, slot: usize, claims: IceClaims, key: stun::Key) -> Self {
        Self {
            media: MediaRecord::new(now, claims.deadline, claims.video_limit.min(VideoRate::MOST)),
            paths: Paths::default(),
            afloat: None,
            slot,
            flow: u32::MAX,
            claims,
            key,
            shown: Shown::default(),
            previous: None,
            is_denied: false,
            has_expelled: false,
            signer: None,
            own_password: None,
            election: Election::default(),
            alarm: Instant::NEVER,
            counted_edge: None,
            follows_media: false,
            dial: 0,
            is_sidecar: false,
            is_expired: false,
            is_announced: false,
            told_home: claims.homes[0],
            wrong_guesses: 0,
            rebinding: None,
            newcomer: None,
            adding: None,
            named_streams: Vec::new(),
            wanted: now,
            is_standing_by: false,
            link: Span(u64::MAX),
            first_answer: FirstAnswer::Unasked,
            new_streams: None,
            records: RecordNumbers::default(),
            told_clock: None,
            expects_media_until: Instant(0),
            calm: None,
        }
    }

    /// Takes the claims of the latest check.
    pub fn set_claims(&mut self, claims: IceClaims) {
        self.claims = claims;
        self.media.allow_for(claims.deadline);
    }

    pub fn leg(&self) -> Leg {
        self.claims.leg
    }

    pub fn video_limit(&self) -> VideoRate {
        self.claims.video_limit.min(VideoRate::MOST)
    }

    fn is_away(&self, shared: &Shared) -> bool {
        shared.me.site != self.home()
    }

    /// How much more than half of the RTT is counted in the age of a packet from the party, and of one for it.
    pub fn age_errors(&self, now: Instant, shared: &Shared) -> Option<[Span; 2]> {
        let error = self.paths.age_error(now, self.is_away(shared).then_some(self.link))?;
        // A call is admitted before its media can show any stall, and must still be heard once it has.
        let seen = self.election.ticket().map(|_| self.media.stall_margins());
        Some(seen.unwrap_or(Stalls::WORST).map(|stall| error + stall))
    }

    /// Answers a verified check. Returns the address that was evicted to make space for this one, if any.
    pub fn on_check(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        check: &Check,
        bytes: usize,
    ) -> Option<SocketAddr> {
        (self.follows_media, self.wrong_guesses) = (check.follows_media(), 0);
        (self.dial, self.is_sidecar) = (check.origin.generation, check.is_sidecar);
        if self.paths.is_new_generation(check.origin) {
            self.end_requested_bid(shared);
        }
        if self.election.is_refused() {
            self.note_refusal_told(now);
        }
        self.paths.note_proof(now, from);
        // A party forgets a candidate by its last answer, and goes on checking it for a while. So a check that waited
        // through a pause is answered, but is no proof that the party still knows this relay. Nor would an echo be.
        let is_stale = now - arrived > STALE_CHECK;
        let heard = if is_stale { self.paths.heard_at(from) } else { arrived };
        let (path, evicted) = self.paths.note_check(heard, from, check.origin, bytes, check.claims.user);
        if !self.follows_media {
            path.expect_keepalives();
        }
        if self.is_expired && self.election.ticket().is_none() {
            shared.report_of_user(self.claims.leg, self.claims.user, Trouble::Refused(Reason::Expired));
        } else {
            shared.counters.checks += 1;
            let is_refused = self.election.is_refused();
            let answer = match is_refused {
                true => check.refuse(self.election.lead().and_then(Lead::refusal), &self.key),
                false => check.answer(from, &self.key),
            };
            if !self.is_announced && !is_refused && path.ignores_challenges(now) {
                shared.report(self.claims.leg, Trouble::NoEcho);
            }
            path.set_signer(check.challenge_signer(&self.key, self.own_password.as_deref()));
            let is_due = !is_stale && path.needs_challenge(now);
            let may_answer = if path.due_signer(now).is_some() {
                // A signed challenge takes all that a check pays. It may also trigger a check, so it does not follow every one.
                if is_due && !is_refused && !check.has_wrong_role() {
                    shared.challenge(now, self.slot, path);
                }
                path.permits(now, &answer)
            } else {
                let may_answer = path.permits(now, &answer);
                // The challenge goes first, so that its echo is here before the media that the answer sets off.
                if !is_refused && (is_due || self.election.is_edge()) {
                    shared.challenge(now, self.slot, path);
                }
                may_answer
            };
            if may_answer && !is_refused && !check.has_wrong_role() {
                self.accept((now, arrived), shared, from, answer);
            } else if may_answer {
                shared.outbox.push(from, &answer);
            } else if let Some(signer) = &mut path.signer {
                signer.owed_answer = Some(answer);
            }
        }
        self.challenge_originals(now, shared, None);
        self.carrier(shared).release_withheld(now, shared);
        self.review(now, shared);
        evicted
    }

    /// Finds out whether the party has moved, or someone is replaying its checks.
    pub fn challenge_originals(&mut self, now: Instant, shared: &mut Shared, copy: Option<SocketAddr>) {
        self.paths.originals_due(now, copy).for_each(|path| shared.challenge(now, self.slot, path));
    }

    /// Asks the party to sign, if its `address` is disputed.
    pub fn settle_dispute(&mut self, now: Instant, shared: &mut Shared, address: SocketAddr) {
        if let Some(path) = self.paths.at_mut(address).filter(|it| it.needs_signature(now)) {
            shared.challenge(now, self.slot, path);
        }
    }

    /// Says whether the echo validates the address.
    pub fn on_echo(
        &mut self,
        (now, arrived): (Instant, Instant),
        shared: &mut Shared,
        from: SocketAddr,
        id: TransactionId,
    ) -> bool {
        if self.election.is_refused() || !self.carrier(shared).take_echo(now, shared, from, id) {
            return false;
        }
        if !std::mem::replace(&mut self.is_announced, true) {
            shared.actions.push_back(Action::Arrived(self.claims));
            self.offer(now, shared);
        }
        self.carrier(shared).release_withheld(now, shared);
        self.on_party_answers((now, arrived), shared);
        true
    }

    /// Whether the party is there, as far as its slow checks can tell.
    pub fn is_heard(&self, now: Instant) -> bool {
        self.paths.last_heard().is_some_and(|heard| now < heard + CHECK_INTERVAL)
    }

    /// Does what is due. Returns when to come again, or nothing if the session is over.
    pub fn attend(&mut self, now: Instant, shared: &mut Shared) -> Option<Instant> {
        let end = self.paths.last_heard().unwrap_or_default().max(self.wanted) + FORGOTTEN;
        if now >= end {
            return None;
        }
        self.media.release_reordered(now, self.paths.best(now).map(|path| shared.sender(now, path.address)));
        if !self.election.is_edge() {
            self.media.drop_idle_downlink(now);
        }
        while let Some((media, packet)) = self.media.release_shaped(now) {
            shared.actions.push_back(Action::Release(media, packet));
        }
        if self.lacks_lease(now, shared) {
            return Some(self.media.deadline().min(now + LOOK_EVERY));
        }
        self.release_answer(now, shared);
        self.run_timers(now, shared)?;
        self.tell_home(shared);
        Some(self.deadline().min(end).min(self.renew_consent(now, shared)))
    }

    /// Challenges an idle party that may send no checks, and returns when to look again. Such a party keeps to the
    /// candidate that it has sent to, even if that is no longer its edge.
    fn renew_consent(&mut self, now: Instant, shared: &mut Shared) -> Instant {
        if self.follows_media {
            return Instant::NEVER;
        }
        let is_used = self.election.is_edge() || self.paths.last_media() > Instant(0);
        if let Some(path) = self.paths.best(now).filter(|path| is_used && path.needs_consent(now)) {
            shared.challenge(now, self.slot, path);
        }
        now + CONSENT_REVIEW
    }

    pub fn deadline(&self) -> Instant {
        let proved = self.rebinding.as_ref().map_or(Instant::NEVER, |it| it.due);
        self.election.deadline().min(self.media.deadline()).min(proved).min(self.answer_deadline())
    }
}
