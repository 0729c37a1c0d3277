//! A duplicate filter for a stock client's packets, by their digests.
//!
//! Nearly every packet has a sequence number that its stream has not had lately. That is known from the range of those
//! numbers, so the digests are only appended to, and seldom searched.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, Hasher};

use arrayvec::ArrayVec;
use rustc_hash::{FxBuildHasher, FxHasher};
use wire::prefetch::Pass;
use wire::{Instant, LIFETIME, Span};

use crate::{Header, Protocol};

/// The most streams whose ranges are kept. The packets of any more are always searched for.
const MOST_RANGES: usize = 3;

/// A list of so many digests is moved to a set, which bounds a search. In a lifetime that is 10,000 packets a second.
const LONGEST_LIST: usize = 4_096;

/// So many digests gather before they are moved to their list, which lies elsewhere in memory.
const GATHERED: usize = 15;

/// A format of a client's own counts as one that numbers its packets once so many in a row have differed.
const NUMBERED: u8 = 16;

/// So many of its copies are kept, to know a third sending by. A longer run of copies counts as repeated on purpose.
const MOST_COPIES: u8 = 64;

/// The packets that have lately passed in one direction.
#[repr(C, align(64))]
pub struct RecentPackets {
    /// Each is remembered for at least this long.
    memory: Span,
    turned: Instant,
    /// Those since `turned`, and those of the period before.
    periods: [Period; 2],
    /// All that looks like media is SRTP or SRTCP.
    is_srtp: bool,
    /// A handshake of DTLS has passed, or a stream's numbers have gone up by one (RFC 3550, A.1). Until then, what looks
    /// like RTP may be other data.
    has_rtp: bool,
    /// A handshake has passed, so reports are SRTCP, which numbers them (RFC 3711, section 3.4).
    has_handshake: bool,
    /// How many packets of another format have differed since one was last repeated on purpose.
    distinct: u8,
    /// How many have come again since the last new one.
    copies_in_a_row: u8,
    /// The latest digests of the first period.
    latest: ArrayVec<u64, GATHERED>,
    /// The others of each period.
    lists: [List; 2],
    /// The digests of the latest that have come again.
    copies: VecDeque<u64>,
}

#[derive(Default)]
struct Period {
    ranges: ArrayVec<Range, MOST_RANGES>,
    /// A Bloom filter of the packets that are not RTP, and so have no range. Most of them are reports.
    others: u64,
}

#[derive(Default)]
struct List {
    digests: Vec<u64>,
    /// Those for which it had no more room.
    earlier: BTreeSet<u64>,
}

const _: () = assert!(RecentPackets::USUAL_BYTES <= 128, "two cache lines");

/// The sequence numbers that one stream has had in a period: from `first`, and `more` after it. They may wrap.
struct Range {
    ssrc: u32,
    first: u16,
    more: u16,
}

/// What shows without a search that a packet is new: its header, or else its two bits of the Bloom filter.
#[derive(Clone, Copy)]
enum Key {
    Rtp(Header),
    Other(u64),
}

impl Key {
    #[inline(always)]
    fn of(packet: &[u8], digest: impl FnOnce() -> u64) -> Self {
        let bits = |digest: u64| 1 << (digest % 64) | 1 << (digest / 64 % 64);
        Header::of(packet).map_or_else(|| Self::Other(bits(digest())), Self::Rtp)
    }
}

impl Default for RecentPackets {
    /// It remembers for a lifetime, after which a copy is late.
    fn default() -> Self {
        Self::new(LIFETIME)
    }
}

impl RecentPackets {
    /// A packet of RTP or RTCP needs only so many of its first bytes, and what [`Self::prefetch`] adds.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, latest) + 8;

    /// One that has at least so long a `memory`.
    pub fn new(memory: Span) -> Self {
        Self {
            memory,
            turned: Instant(0),
            periods: Default::default(),
            lists: Default::default(),
            is_srtp: false,
            latest: ArrayVec::new(),
            has_rtp: false,
            has_handshake: false,
            distinct: 0,
            copies: VecDeque::new(),
            copies_in_a_row: 0,
        }
    }

    /// The same for a party of WebRTC. Its media ends with a tag of all its bytes (RFC 3711, section 3.1), so only
    /// the ends of such a packet are read.
    pub fn of_webrtc(memory: Span) -> Self {
        Self { is_srtp: true, ..Self::new(memory) }
    }

    /// For how long it remembers at least.
    pub fn memory(&self) -> Span {
        self.memory
    }

    /// Makes its `memory` at least so long.
    pub fn lengthen(&mut self, memory: Span) {
        self.memory = self.memory.max(memory);
    }

    /// Whether a packet with the very same bytes is remembered.
    #[inline(always)]
    pub fn contains(&self, packet: &[u8]) -> bool {
        self.may_have(Key::of(packet, || self.digest(packet))) && self.has(self.digest(packet))
    }

    /// Remembers `packet`, and says whether it is new.
    #[inline(always)]
    pub fn insert(&mut self, now: Instant, packet: &[u8]) -> bool {
        if now >= self.turned + self.memory {
            self.turn(now);
        }
        let digest = self.digest(packet);
        let key = Key::of(packet, || digest);
        let is_new = !(self.may_have(key) && self.has(digest));
        if is_new {
            if self.latest.is_full() {
                self.file_latest();
            }
            self.latest.push(digest);
            let [current, before] = &mut self.periods;
            match key {
                Key::Rtp(header) => self.has_rtp |= current.extend(header, before),
                Key::Other(bits) => current.others |= bits,
            }
        }
        is_new
    }

    #[inline(always)]
    fn digest(&self, packet: &[u8]) -> u64 {
        match (packet.first_chunk::<16>(), packet.last_chunk::<16>()) {
            (Some(head @ [128..=191, ..]), Some(tail)) if self.is_srtp => {
                let mut hasher = FxHasher::with_seed(packet.len());
                hasher.write(head);
                hasher.write(tail);
                hasher.finish()
            }
            _ => digest(packet),
        }
    }

    #[inline(always)]
    fn may_have(&self, key: Key) -> bool {
        self.periods[0].may_have(key) || self.periods[1].may_have(key)
    }

    fn has(&self, digest: u64) -> bool {
        self.latest.contains(&digest)
            || self.lists.iter().any(|it| it.digests.contains(&digest) || it.earlier.contains(&digest))
    }

    /// Begins a period, and forgets the one before the last.
    fn turn(&mut self, now: Instant) {
        self.file_latest();
        self.periods = [Period::default(), std::mem::take(&mut self.periods[0])];
        self.lists.swap(0, 1);
        self.lists[0].digests.clear();
        self.lists[0].earlier.clear();
        self.turned = now;
    }

    fn file_latest(&mut self) {
        let current = &mut self.lists[0];
        if current.digests.len() + GATHERED > LONGEST_LIST {
            current.earlier.extend(current.digests.drain(..));
        }
        current.digests.extend_from_slice(&self.latest);
        self.latest.clear();
    }

    /// Forgets `packet`.
    pub fn remove(&mut self, packet: &[u8]) {
        let digest = self.digest(packet);
        if self.may_have(Key::of(packet, || digest)) {
            self.latest.retain(|it| *it != digest);
            for list in &mut self.lists {
                list.digests.retain(|&it| it != digest);
                list.earlier.remove(&digest);
            }
        }
    }

    /// Forgets what has expired, before a `packet` of a handshake that was `sent` then. werift retransmits the very
    /// same bytes, and while its handshake waits no other packet comes to age this memory.
    #[inline]
    pub fn allow_retransmission(&mut self, sent: Instant, packet: &[u8]) {
        if matches!(packet, [20 | 22, ..]) && self.is_idle(sent) {
            (self.periods, self.latest, self.lists) = Default::default();
        }
    }

    /// Whether a `packet` of any format is a copy. If not, it is remembered.
    ///
    /// RTP, SRTCP and DTLS number every packet. STUN and handshakes are repeated on purpose, and so may other data be. A packet that is sent
    /// again after a NACK looks like a copy too. Browsers resend video on a stream of its own (RFC 4588), which passes.
    pub fn is_copy(&mut self, now: Instant, packet: &[u8]) -> bool {
        self.has_handshake |= crate::is_handshake(packet) && crate::record_number(packet).is_some();
        self.has_rtp |= self.has_handshake;
        let protocol = Protocol::of(packet);
        if protocol == Protocol::Stun
            || (crate::record_number(packet).is_some() && !crate::is_dtls_data(packet))
        {
            return false;
        }
        let is_new = self.insert(now, packet);
        match protocol {
            Protocol::Rtp(_) if self.has_rtp => !is_new,
            Protocol::Rtcp if self.has_handshake => !is_new,
            Protocol::Dtls if crate::is_dtls_data(packet) => !is_new,
            _ if is_new => {
                self.distinct = self.distinct.saturating_add(1);
                self.copies_in_a_row = 0;
                false
            }
            _ => self.is_unlike_its_format(packet),
        }
    }

    /// Whether a `packet` that has come before is the first repeat in a format that has had none. One that comes a third
    /// time is meant to, as a heartbeat or a frame of a tone is, whatever came between.
    fn is_unlike_its_format(&mut self, packet: &[u8]) -> bool {
        let digest = digest(packet);
        let is_first = !self.copies.contains(&digest);
        if is_first {
            self.copies.truncate(usize::from(MOST_COPIES) - 1);
            self.copies.push_front(digest);
        }
        self.copies_in_a_row = self.copies_in_a_row.saturating_add(1);
        if !is_first || self.copies_in_a_row > MOST_COPIES || self.distinct < NUMBERED {
            self.distinct = 0;
        }
        self.distinct > 0
    }

    /// Whether it need remember none any longer.
    pub fn is_idle(&self, now: Instant) -> bool {
        now >= self.turned + self.memory * 2
    }

    /// Prefetches what [`Self::insert`] will need.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        // The lists follow the last of them.
        pass.fetch_end(&self.latest[self.latest.len()..], 1);
    }
}

impl Period {
    #[inline]
    fn range(&self, ssrc: u32) -> Option<&Range> {
        self.ranges.iter().find(|it| it.ssrc == ssrc)
    }

    #[inline(always)]
    fn may_have(&self, key: Key) -> bool {
        match key {
            Key::Rtp(Header { ssrc, sequence, .. }) => self
                .range(ssrc)
                .map_or(self.ranges.is_full(), |it| sequence.wrapping_sub(it.first) <= it.more),
            Key::Other(bits) => self.others & bits == bits,
        }
    }

    /// Makes a stream's range take in one more number, by whichever end is nearer. Says whether that was the very next.
    #[inline]
    fn extend(&mut self, Header { ssrc, sequence, .. }: Header, before: &Self) -> bool {
        let Some(range) = self.ranges.iter_mut().find(|it| it.ssrc == ssrc) else {
            self.ranges.try_push(Range { ssrc, first: sequence, more: 0 }).ok();
            return before.range(ssrc).is_some_and(|it| it.ahead(sequence) == 1);
        };
        let (ahead, behind) = (range.ahead(sequence), range.first.wrapping_sub(sequence));
        if sequence.wrapping_sub(range.first) > range.more {
            range.more += ahead.min(behind);
            range.first = if behind < ahead { sequence } else { range.first };
        }
        ahead == 1
    }
}

impl Range {
    /// How far `sequence` is beyond its end.
    fn ahead(&self, sequence: u16) -> u16 {
        sequence.wrapping_sub(self.first).wrapping_sub(self.more)
    }
}

pub(crate) fn digest(packet: &[u8]) -> u64 {
    FxBuildHasher.hash_one(packet)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(ssrc: u8, sequence: u16, content: u8) -> Vec<u8> {
        [&[0x80, 96][..], &sequence.to_be_bytes(), &[ssrc; 20], &[content], &[0; 20]].concat()
    }

    #[test]
    fn a_resent_dtls_flight_is_no_repeat_though_only_its_sequence_number_differs() {
        let flight =
            |sequence| [&[22, 254, 253, 0, 0, 0, 0, 0, 0, 0, sequence, 0, 99][..], &[7; 99]].concat();
        let mut recent = RecentPackets::default();
        assert_eq!(
            [0, 0, 1].map(|sequence| recent.insert(Instant(0), &flight(sequence))),
            [true, false, true]
        );
    }

    #[test]
    fn no_packet_is_forgotten_within_its_lifetime_however_many_follow_it() {
        for apart_us in [1_000, 100, 20] {
            let (mut recent, in_a_lifetime) = (RecentPackets::default(), (LIFETIME.0 / apart_us) as u16);
            for n in 0..3 * in_a_lifetime {
                assert!(recent.insert(Instant(u64::from(n) * apart_us), &packet(1, n, 0)));
                assert!(recent.contains(&packet(1, n.saturating_sub(in_a_lifetime - 1), 0)), "{n}");
            }
            let removed = packet(1, 2 * in_a_lifetime, 0);
            recent.remove(&removed);
            assert!(!recent.contains(&packet(1, 0, 0)) && !recent.contains(&removed));
        }
    }

    #[test]
    fn a_cycle_of_more_packets_than_are_kept_as_copies_comes_to_pass_too() {
        let mut recent = RecentPackets::default();
        let frame = |n: u64| [&[200][..], &(n % 300).to_be_bytes()].concat();
        let dropped = (0..3_000).filter(|&n| recent.is_copy(Instant(n * 100), &frame(n)));
        assert_eq!(Vec::from_iter(dropped), Vec::from_iter(300..364));
    }

    #[test]
    fn it_agrees_with_a_set_however_the_numbers_jump_and_however_many_streams_there_are() {
        for seed in 0..200 {
            let is_srtp = seed % 2 == 1;
            let (mut recent, mut set) = (RecentPackets { is_srtp, ..Default::default() }, BTreeSet::new());
            for n in 0..300 {
                let [a, b, c, d, ..] = wire::mix(seed, n).to_le_bytes();
                let sequence = (u16::from(b % 4) << 14).wrapping_sub((c % 3).into());
                let mut packet = packet(a % (1 + seed as u8 % 7), sequence, d % 2);
                packet.extend(is_srtp.then_some(d % 2));
                assert_eq!(recent.insert(Instant(n * 2_000), &packet), set.insert(packet), "{seed}, {n}");
            }
        }
    }
}
