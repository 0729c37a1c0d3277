//! Two other ways to hide the cut of a long link: parity on the backup, and a playout delay at the last edge.

use std::collections::{BTreeMap, VecDeque};

use wire::{Header, Instant, Leg, Timestamp};

const MAGIC: &[u8] = b"\0parity\0";
/// One packet of parity covers so many of video.
const GROUP: usize = 4;

#[derive(Default)]
pub struct Trials {
    groups: BTreeMap<Leg, Vec<Vec<u8>>>,
    received: BTreeMap<Leg, VecDeque<Vec<u8>>>,
    /// By their time of release and their order.
    pub(super) held: BTreeMap<(Instant, u64), (Header, Timestamp, Vec<u8>)>,
    pub(super) count: u64,
}

fn name(body: &[u8]) -> [u8; 6] {
    let hash =
        body.iter().take(24).chain(body.iter().rev().take(8)).fold(0, |it, &b| wire::mix(it, b.into()));
    let ([a, b], [c, d, e, f]) = ((body.len() as u16).to_le_bytes(), (hash as u32).to_le_bytes());
    [a, b, c, d, e, f]
}

fn add(sum: &mut Vec<u8>, body: &[u8]) {
    sum.resize(sum.len().max(body.len()), 0);
    sum.iter_mut().zip(body).for_each(|(it, byte)| *it ^= byte);
}

impl Trials {
    /// Returns the parity, if `body` completes a group.
    pub(super) fn encode(&mut self, leg: Leg, body: &[u8]) -> Option<Vec<u8>> {
        let group = self.groups.entry(leg).or_default();
        group.push(body.to_vec());
        let group = (group.len() == GROUP).then(|| std::mem::take(group))?;
        let mut sum = Vec::new();
        group.iter().for_each(|it| add(&mut sum, it));
        Some(MAGIC.iter().copied().chain(group.iter().flat_map(|it| name(it))).chain(sum).collect())
    }

    /// The packet to deliver: `body` itself, or the one that it restores.
    pub(super) fn decode(&mut self, leg: Leg, body: &[u8]) -> Option<Vec<u8>> {
        let received = self.received.entry(leg).or_default();
        let Some(parity) = body.strip_prefix(MAGIC) else {
            received.push_front(body.to_vec());
            received.truncate(64);
            return Some(body.to_vec());
        };
        let (names, sum) = parity.split_at_checked(GROUP * 6)?;
        let (mut sum, mut missing) = (sum.to_vec(), Vec::new());
        for wanted in names.chunks(6) {
            match received.iter().find(|it| name(it) == wanted) {
                Some(member) => add(&mut sum, member),
                None => missing.push(u16::from_le_bytes([wanted[0], wanted[1]])),
            }
        }
        let &[len] = missing.as_slice() else { return None };
        sum.truncate(len.into());
        Some(sum)
    }

    pub fn deadline(&self) -> Instant {
        self.held.first_key_value().map_or(Instant::NEVER, |(&(at, _), _)| at)
    }
}
