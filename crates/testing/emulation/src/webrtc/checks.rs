//! ICE as libwebrtc does it when no pair is ever nominated.

use std::net::SocketAddr;

use sidecar::stun::{Answer, Binding, Key, Role};
use wire::{IceCredential, Instant, Outbox, Span, mix};

/// The least time between two checks, once any candidate has answered.
pub const CHECK_SPACING: Span = Span::from_millis(480);

/// The same, before that.
const FIRST_SPACING: Span = Span::from_millis(48);

/// A candidate that answers is checked this often, and one that has not for the second span is forgotten.
const CHECK_INTERVAL: Span = Span::from_millis(2_500);
const FORGOTTEN: Span = Span::from_secs(15);

/// The ufrag and the password of the party that has this `seed`.
fn own_ice(seed: u64) -> [String; 2] {
    [format!("{:04x}", seed as u16), format!("{seed:024x}")]
}

/// Writes a party's checks.
pub struct Signer(sidecar::stun::Signer);

impl Signer {
    /// For the party whose own ufrag is drawn from `seed`.
    pub fn new(ice: &IceCredential, seed: u64) -> Self {
        let [own_ufrag, _] = own_ice(seed);
        Self(sidecar::stun::Signer::new(&ice.ufrag, &ice.pwd, &own_ufrag).following_media())
    }

    /// A check with the attributes that Chromium's have.
    pub fn check(&self, id: u64, is_controlling: bool) -> Vec<u8> {
        self.0.check(u128::from(id).into(), if is_controlling { Role::Controlling } else { Role::Controlled })
    }
}

struct Candidate {
    address: SocketAddr,
    checked: Option<Instant>,
    /// When it last answered with success, or else when the checks began.
    answered: Instant,
    has_answered: bool,
    is_forgotten: bool,
    /// Counts up with each datagram that is not STUN, from any candidate.
    last_data: u64,
}

pub struct Checks {
    /// By priority.
    candidates: Vec<Candidate>,
    signer: Signer,
    pub own_ice: [String; 2],
    is_controlling: bool,
    is_refused: bool,
    last_check: Option<Instant>,
    next_id: u64,
    data: u64,
}

impl Checks {
    pub fn new(now: Instant, ice: &IceCredential, is_offerer: bool, seed: u64) -> Self {
        let candidate = |line: &String| {
            let address = sidecar::udp_address(line)?;
            let (checked, has_answered, is_forgotten) = (None, false, false);
            Some(Candidate { address, checked, answered: now, has_answered, is_forgotten, last_data: 0 })
        };
        Self {
            candidates: ice.candidates.iter().filter_map(candidate).collect(),
            signer: Signer::new(ice, seed),
            own_ice: own_ice(seed),
            is_controlling: is_offerer,
            is_refused: false,
            last_check: None,
            next_id: seed,
            data: 0,
        }
    }

    pub fn candidate_at(&self, address: SocketAddr) -> Option<usize> {
        self.candidates.iter().position(|it| it.address == address && !it.is_forgotten)
    }

    pub fn address(&self, candidate: usize) -> SocketAddr {
        self.candidates[candidate].address
    }

    pub fn note_data(&mut self, candidate: usize) {
        self.data += 1;
        self.candidates[candidate].last_data = self.data;
    }

    /// Of those that answer, the last to send anything but STUN, or else the one of highest priority.
    pub fn selected(&self) -> Option<usize> {
        let writable =
            self.candidates.iter().enumerate().filter(|(_, it)| it.has_answered && !it.is_forgotten);
        writable.rev().max_by_key(|(_, it)| it.last_data).map(|(index, _)| index)
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn has_failed(&self) -> bool {
        self.candidates.iter().all(|candidate| candidate.is_forgotten)
    }

    pub fn handle_stun(&mut self, now: Instant, candidate: usize, datagram: &[u8], out: &mut Outbox) {
        let (Some(message), candidate) = (Binding::parse(datagram), &mut self.candidates[candidate]) else {
            return;
        };
        if message.is_request() {
            let key = message
                .is_signed()
                .then(|| Key::new(&self.own_ice[1]))
                .filter(|key| message.verify(key).is_some());
            let echo = key.map_or_else(|| message.long_echo(), |key| message.answer(candidate.address, &key));
            return out.push(candidate.address, &echo);
        }
        match self.signer.0.read(&message) {
            None => {}
            Some(Answer::Success) => (candidate.answered, candidate.has_answered) = (now, true),
            Some(Answer::RoleConflict) => (self.is_controlling, candidate.checked) = (false, None),
            Some(Answer::Refusal(_)) => self.is_refused = true,
        }
    }

    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        let Some((index, _)) = self.next_check().filter(|&(_, due)| now >= due) else { return };
        self.candidates.iter_mut().for_each(|it| it.is_forgotten |= now >= it.answered + FORGOTTEN);
        let candidate = &mut self.candidates[index];
        if !candidate.is_forgotten {
            (candidate.checked, self.last_check, self.next_id) = (Some(now), Some(now), mix(self.next_id, 0));
            out.push(candidate.address, &self.signer.check(self.next_id, self.is_controlling));
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next_check().map_or(Instant::NEVER, |(_, due)| due)
    }

    /// The candidate that has waited longest, and when its turn comes.
    fn next_check(&self) -> Option<(usize, Instant)> {
        let known = self.candidates.iter().enumerate().filter(|(_, it)| !it.is_forgotten);
        let (index, candidate) = known.min_by_key(|(_, it)| it.checked)?;
        let (spacing, interval) = if self.selected().is_some() {
            (CHECK_SPACING, CHECK_INTERVAL)
        } else {
            (FIRST_SPACING, Span::ZERO)
        };
        let after = |time: Option<Instant>, wait| time.map_or(Instant(0), |time| time + wait);
        Some((index, after(self.last_check, spacing).max(after(candidate.checked, interval))))
    }
}
