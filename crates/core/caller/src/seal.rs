//! End-to-end encryption between the two parties (AES-GCM), which relays can neither read nor forge.
//!
//! ```text
//! salted(1 bit) bound(1) piece(1) sequence(29) | salt(8 bytes, if salted) | ciphertext | tag(16)
//! 0             0        sequence(14)                                     | ciphertext | tag(16)
//! ```
//!
//! Each *incarnation* of a party, from a start to a crash, picks a random salt and derives its key from it, so no nonce
//! repeats. The salt is sent in each packet until the other party has echoed it, so the first packet needs no round
//! trip. Once the other's salt is known, media is *bound* to it as associated data: a receiver that restarts cannot
//! decrypt what its previous incarnation may have delivered.
//!
//! The second form is *short*, for bound audio. The receiver works out the sequence number's high bits, as in SRTP.

use std::collections::BTreeSet;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use wire::prefetch::Pass;
use wire::replay_window::{Seen, Window};
use wire::{Kind, MAX_SEALED, Party, Secret, mix};

const SALTED: u32 = 1 << 31;
const BOUND: u32 = 1 << 30;
const PIECE: u32 = 1 << 29;
const SEQUENCE: u32 = PIECE - 1;
const SHORT_SEQUENCE: u32 = (1 << 14) - 1;
const TAG: usize = 16;

/// This many audio packets to each incarnation are full at first, and then one in as many. A receiver that has lost
/// count, after minutes of hearing nothing, waits for the next.
const FULL_EVERY: u32 = 32;

/// The form of a packet's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Full,
    /// Full, for one piece of a larger payload.
    Piece,
    /// Only if [`Seal::allows_short`].
    Short,
}

/// The most plaintext in one sealed packet that includes the salt.
pub const MAX_PLAIN: usize = MAX_SEALED - 4 - 8 - TAG;

/// How many incarnations' keys are tried on a packet without a salt. Packets of two can be in flight together, and the
/// third allows for a crash loop.
const INCARNATIONS_TRIED: usize = 3;

/// The most incarnations whose keys are kept. Of earlier ones only the salts are, so that their packets can't be replayed.
const MOST_INCARNATIONS: usize = 1_024;

/// A hostile party could start a new incarnation with each packet. This allows twelve a second, for a day.
const MOST_RETIRED: usize = if cfg!(test) { 500 } else { 1 << 20 };

/// A decrypted and authenticated packet from the other party.
pub struct Opened {
    pub plain: Vec<u8>,
    pub incarnation: u64,
    pub sequence: u32,
    pub form: Form,
    /// It was sealed for this incarnation of the receiver.
    pub bound: bool,
    pub seen: Seen,
}

struct PeerIncarnation {
    salt: u64,
    key: LessSafeKey,
    windows: [Window; 3],
    knows_us: bool,
    /// How many audio packets we have bound to it.
    audio_sent: u32,
}

/// Both directions' keys.
pub struct Seal {
    root: Secret,
    party: Party,
    salt: u64,
    key: LessSafeKey,
    next: [u32; 3],
    /// The other party's incarnations, the most recently heard first. Any of them may only be paused.
    incarnations: Vec<PeerIncarnation>,
    retired: BTreeSet<u64>,
    /// Memory for the next packet that is opened.
    pub spare: Vec<u8>,
}

impl Seal {
    /// How many packets of this kind have been sealed.
    pub fn count(&self, kind: Kind) -> u32 {
        self.next[kind as usize]
    }

    pub fn new(root: Secret, party: Party, salt: u64) -> Self {
        let key = key_of(&root, party, salt);
        Self {
            root,
            party,
            salt,
            key,
            next: [0; 3],
            incarnations: Vec::new(),
            retired: BTreeSet::new(),
            spare: Vec::new(),
        }
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        let Some(incarnation) = self.incarnations.first() else { return };
        if pass.receives() {
            pass.fetch(&incarnation.key);
            pass.fetch(&incarnation.windows[Kind::Audio as usize]);
        }
        pass.fetch(&incarnation.salt);
        pass.fetch(&incarnation.knows_us);
    }

    /// Whether more than one incarnation of the other party has been heard.
    pub fn has_met_several(&self) -> bool {
        self.incarnations.len() > 1
    }

    /// The salt of the other party's current incarnation.
    pub fn peer_salt(&self) -> Option<u64> {
        self.incarnations.first().map(|incarnation| incarnation.salt)
    }

    /// Whether that incarnation has echoed our salt.
    pub fn is_known(&self) -> bool {
        self.incarnations.first().is_some_and(|incarnation| incarnation.knows_us)
    }

    /// Handles the echo of our `salt` by the incarnation that was just heard.
    pub fn handle_echo(&mut self, salt: Option<u64>) {
        if let Some(incarnation) = self.incarnations.first_mut() {
            incarnation.knows_us |= salt == Some(self.salt);
        }
    }

    /// Whether the next audio packet may be [`Form::Short`].
    pub fn allows_short(&self) -> bool {
        let is_due = |sent: u32| sent > FULL_EVERY && !sent.is_multiple_of(FULL_EVERY);
        self.next[Kind::Audio as usize] <= SEQUENCE
            && self.incarnations.first().is_some_and(|peer| peer.knows_us && is_due(peer.audio_sent))
    }

    /// Seals `parts`, joined, into `buffer`.
    pub fn seal<'a>(
        &mut self,
        kind: Kind,
        form: Form,
        parts: &[&[u8]],
        buffer: &'a mut [u8; MAX_SEALED],
    ) -> &'a [u8] {
        if self.next[kind as usize] > SEQUENCE {
            self.renew();
        }
        // Incarnations learn of each other through control packets, so any incarnation must be able to open those.
        let salted = !kind.is_media() || !self.is_known();
        let bound_to = self.peer_salt().filter(|_| kind.is_media());
        let flag = |set, bit| if set { bit } else { 0 };
        let flags = flag(salted, SALTED) | flag(bound_to.is_some(), BOUND) | flag(form == Form::Piece, PIECE);
        let head = flag(form != Form::Short, flags) | self.next[kind as usize];
        self.next[kind as usize] += 1;
        if let Some(peer) = self.incarnations.first_mut().filter(|_| kind == Kind::Audio) {
            peer.audio_sent = peer.audio_sent.wrapping_add(1);
        }

        let start = if form == Form::Short {
            buffer[..2].copy_from_slice(&((head & SHORT_SEQUENCE) as u16).to_be_bytes());
            2
        } else {
            buffer[..4].copy_from_slice(&head.to_be_bytes());
            buffer[4..12].copy_from_slice(&self.salt.to_be_bytes());
            if salted { 12 } else { 4 }
        };
        let mut end = start;
        for part in parts {
            buffer[end..end + part.len()].copy_from_slice(part);
            end += part.len();
        }
        let aad = Aad::from(bound_to.unwrap_or(0).to_be_bytes());
        let tag = self.key.seal_in_place_separate_tag(nonce(kind, head), aad, &mut buffer[start..end]);
        buffer[end..end + TAG].copy_from_slice(tag.expect("a packet is far below GCM's limit").as_ref());
        &buffer[..end + TAG]
    }

    /// Opens a packet, and marks its number as seen.
    pub fn open(&mut self, kind: Kind, sealed: &[u8]) -> Option<Opened> {
        let (head, mut rest) = sealed.split_first_chunk()?;
        let head = u32::from_be_bytes(*head);
        let form = match head & (SALTED | BOUND) {
            0 => Form::Short,
            _ if head & PIECE != 0 => Form::Piece,
            _ => Form::Full,
        };
        if form == Form::Short {
            rest = &sealed[2..];
        }
        let salt = match head & SALTED {
            0 => None,
            _ => Some(u64::from_be_bytes(rest.split_off(..8)?.try_into().ok()?)),
        };
        let bound = head & BOUND != 0 || form == Form::Short;
        let aad = if bound { self.salt } else { 0 }.to_be_bytes();
        let mut open_with = |key: &LessSafeKey, window: &Window| {
            let head = if form == Form::Short { widen(head >> 16, window.newest()) } else { head };
            let mut plain = std::mem::take(&mut self.spare);
            plain.clear();
            plain.extend_from_slice(rest);
            let len = key.open_in_place(nonce(kind, head), Aad::from(aad), &mut plain).ok()?.len();
            plain.truncate(len);
            Some((head & SEQUENCE, plain))
        };

        let (index, (sequence, plain)) = match salt {
            Some(salt) if self.incarnations.iter().all(|incarnation| incarnation.salt != salt) => {
                if self.retired.contains(&salt) || self.retired.len() >= MOST_RETIRED {
                    return None;
                }
                let key = key_of(&self.root, self.party.other(), salt);
                let opened = open_with(&key, &Window::default())?;
                (self.meet(salt, key), opened)
            }
            _ => self
                .incarnations
                .iter()
                .enumerate()
                .filter(|(at, it)| salt.map_or(*at < INCARNATIONS_TRIED, |salt| salt == it.salt))
                .find_map(|(at, it)| Some((at, open_with(&it.key, &it.windows[kind as usize])?)))?,
        };
        let incarnation = self.incarnations[index].salt;
        let seen = self.incarnations[index].windows[kind as usize].mark(sequence);
        // Incarnations have no order. A late packet from a dead one misleads us only until the live one sends again.
        if seen == Seen::Never {
            self.incarnations[..=index].rotate_right(1);
        }
        Some(Opened { plain, incarnation, sequence, form, bound, seen })
    }

    fn meet(&mut self, salt: u64, key: LessSafeKey) -> usize {
        if self.incarnations.len() == MOST_INCARNATIONS {
            self.retired.extend(self.incarnations.pop().map(|incarnation| incarnation.salt));
        }
        self.incarnations.reserve_exact(1);
        self.incarnations.push(PeerIncarnation {
            salt,
            key,
            windows: Default::default(),
            knows_us: false,
            audio_sent: 0,
        });
        self.incarnations.len() - 1
    }

    /// Continues as a new incarnation when sequence numbers run out, after about a month of video.
    fn renew(&mut self) {
        self.salt = mix(self.salt, 0);
        self.key = key_of(&self.root, self.party, self.salt);
        self.next = [0; 3];
        self.incarnations.iter_mut().for_each(|incarnation| incarnation.knows_us = false);
    }
}

fn key_of(root: &Secret, sender: Party, salt: u64) -> LessSafeKey {
    let secret = root.derive(&[b"life".as_slice(), &[sender as u8], &salt.to_be_bytes()].concat());
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &secret.0[..16]).expect("the key has 128 bits"))
}

/// The sequence number nearest to `near` whose short form is `low`.
fn widen(low: u32, near: u32) -> u32 {
    let least = near.saturating_sub(SHORT_SEQUENCE / 2);
    (least + (low.wrapping_sub(least) & SHORT_SEQUENCE)) & SEQUENCE
}

/// The flags are part of the nonce, which authenticates them.
fn nonce(kind: Kind, head: u32) -> Nonce {
    let [a, b, c, d] = head.to_be_bytes();
    Nonce::assume_unique_for_key([0, 0, 0, 0, 0, 0, 0, kind as u8, a, b, c, d])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn incarnation(party: Party, salt: u64) -> Seal {
        Seal::new(Secret([7; 32]), party, salt)
    }

    fn packet(from: &mut Seal, kind: Kind) -> Vec<u8> {
        let form = if kind == Kind::Audio && from.allows_short() { Form::Short } else { Form::Full };
        from.seal(kind, form, &[b"hello"], &mut [0; MAX_SEALED]).to_vec()
    }

    fn acquainted() -> (Seal, Seal) {
        let (mut a, mut b) = (incarnation(Party::A, 1), incarnation(Party::B, 2));
        b.open(Kind::Control, &packet(&mut a, Kind::Control)).unwrap();
        a.open(Kind::Control, &packet(&mut b, Kind::Control)).unwrap();
        a.handle_echo(b.peer_salt());
        (a, b)
    }

    #[test]
    fn a_settled_call_pays_twenty_bytes_a_packet() {
        let (mut a, mut b) = acquainted();
        let sealed = packet(&mut a, Kind::Audio);
        assert_eq!(sealed.len(), 5 + 20);
        assert_eq!(b.open(Kind::Audio, &sealed).unwrap().plain, b"hello");
        assert_eq!(b.open(Kind::Audio, &sealed).unwrap().seen, Seen::Before);
    }

    #[test]
    fn audio_then_pays_eighteen_and_opens_after_any_outage_and_only_once() {
        let (mut a, mut b) = acquainted();
        for (outage, most_unread) in
            [(40, 0), (8_000, 0), (8_000, 0), (8_000, 0), (100_001, FULL_EVERY as usize)]
        {
            (0..outage).for_each(|_| drop(packet(&mut a, Kind::Audio)));
            let packets: Vec<_> = (0..100).map(|_| packet(&mut a, Kind::Audio)).collect();
            assert!(packets.iter().filter(|sealed| sealed.len() == 5 + 18).count() >= 96);
            let mut open = |sealed: &Vec<u8>| b.open(Kind::Audio, sealed).map(|opened| opened.seen);
            let seen: Vec<_> = packets.iter().map(&mut open).collect();
            assert!(seen[most_unread..].iter().all(|&seen| seen == Some(Seen::Never)), "{outage}");
            assert_eq!(open(&packets[50]), Some(Seen::Before));
        }
    }

    #[test]
    fn an_edge_can_count_losses_without_the_key() {
        let (mut a, mut meter, now) = (acquainted().0, wire::reception::Meter::default(), wire::Instant(1));
        for sealed in (0..70_000).map(|_| packet(&mut a, Kind::Audio)).step_by(7) {
            meter.note(now, wire::reception::Sample::sealed(Kind::Audio, now, &sealed).unwrap());
        }
        assert_eq!(meter.reception().audio.lost, 9_999 * 6);
    }

    #[test]
    fn nothing_altered_reflected_or_foreign_opens() {
        let (mut a, mut b) = (incarnation(Party::A, 1), incarnation(Party::B, 2));
        let sealed = packet(&mut a, Kind::Audio);
        for bit in 0..sealed.len() * 8 {
            let mut altered = sealed.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(b.open(Kind::Audio, &altered).is_none());
            assert!(b.open(Kind::Audio, &sealed[..bit / 8]).is_none());
        }
        assert!(b.open(Kind::Video, &sealed).is_none());
        assert!(a.open(Kind::Audio, &sealed).is_none());
        assert!(Seal::new(Secret([8; 32]), Party::B, 2).open(Kind::Audio, &sealed).is_none());
        assert!(b.open(Kind::Audio, &sealed).is_some());
    }

    #[test]
    fn a_restarted_receiver_cannot_open_what_was_meant_for_its_last_incarnation() {
        let (mut a, _) = acquainted();
        let (in_flight, mut reborn) = (packet(&mut a, Kind::Audio), incarnation(Party::B, 3));
        reborn.open(Kind::Control, &packet(&mut a, Kind::Control)).unwrap();
        assert!(reborn.open(Kind::Audio, &in_flight).is_none());

        a.open(Kind::Control, &packet(&mut reborn, Kind::Control)).unwrap();
        assert!(reborn.open(Kind::Audio, &packet(&mut a, Kind::Audio)).is_some());
    }

    #[test]
    fn an_incarnation_that_was_pushed_out_cannot_be_replayed() {
        let mut b = incarnation(Party::B, 0);
        let packets: Vec<_> =
            (1..9).map(|salt| packet(&mut incarnation(Party::A, salt), Kind::Audio)).collect();
        let mut fresh =
            |sealed: &&Vec<u8>| b.open(Kind::Audio, sealed).is_some_and(|o| o.seen == Seen::Never);
        assert_eq!(packets.iter().chain(&packets).filter(&mut fresh).count(), packets.len());
    }

    #[test]
    fn running_out_of_numbers_starts_a_new_incarnation() {
        let (mut a, mut b) = acquainted();
        a.next[Kind::Audio as usize] = SEQUENCE;
        let [last, first] = [(); 2].map(|()| b.open(Kind::Audio, &packet(&mut a, Kind::Audio)).unwrap());
        assert_eq!((last.sequence, first.sequence, first.seen), (SEQUENCE, 0, Seen::Never));
        assert_ne!(last.incarnation, first.incarnation);
    }

    #[test]
    fn a_party_can_not_be_reborn_without_end() {
        let (root, mut buffer) = (Secret([1; 32]), [0; MAX_SEALED]);
        let mut ours = Seal::new(root, Party::A, 0);
        let mut is_heard = |salt: &u64| {
            let packet =
                Seal::new(root, Party::B, *salt).seal(Kind::Audio, Form::Full, &[], &mut buffer).to_vec();
            ours.open(Kind::Audio, &packet).is_some()
        };
        assert_eq!((0..2_000).filter(&mut is_heard).count(), MOST_INCARNATIONS + MOST_RETIRED);
    }

    #[test]
    fn a_party_in_a_crash_loop_is_heard_each_time_and_nothing_of_it_can_be_replayed() {
        let mut b = incarnation(Party::B, 0);
        let packets: Vec<_> =
            (1..1_200).map(|salt| packet(&mut incarnation(Party::A, salt), Kind::Audio)).collect();
        let mut fresh =
            |sealed: &&Vec<u8>| b.open(Kind::Audio, sealed).is_some_and(|o| o.seen == Seen::Never);
        assert_eq!([(); 2].map(|()| packets.iter().filter(&mut fresh).count()), [packets.len(), 0]);
    }
}
