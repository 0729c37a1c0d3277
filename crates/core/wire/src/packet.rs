//! The overlay's packet header. It holds a source route, so transit relays need no state for a call.
//!
//! ```text
//! flags(1) lengths(1) path(1..7) backup(0..7) address
//! address = call(8) edge(2) standby(2)  |  relay index(1)  |  role key(8)
//! ```

use crate::{CallId, Leg, Location, Malformed, Party, Path, RelayId, SiteId, TrafficClass};

/// The longest encoded [`Header`].
pub const MAX_HEADER: usize = 2 + 2 * Path::MAX_SITES + 12;

/// What a packet, or a payload between a caller and its edge, holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    /// Audio, sealed between the callers.
    Audio = 0,
    /// Video, likewise.
    Video = 1,
    /// Call control and receipts, likewise. It has no lifetime.
    Control = 2,
    /// A message for the relay or caller that receives it, written with [`crate::encode`].
    Signal = 3,
}

impl Kind {
    /// The kind with this number, if there is one.
    pub fn from_byte(byte: u8) -> Option<Self> {
        [Self::Audio, Self::Video, Self::Control, Self::Signal].get(usize::from(byte)).copied()
    }

    /// The default traffic class of this kind.
    pub fn class(self) -> TrafficClass {
        match self {
            Self::Audio => TrafficClass::Audio,
            Self::Video => TrafficClass::Video,
            Self::Control => TrafficClass::AudioProtection,
            Self::Signal => TrafficClass::Control,
        }
    }

    /// Whether it is worthless once late.
    pub fn is_media(self) -> bool {
        matches!(self, Self::Audio | Self::Video)
    }
}

/// A packet's destination at the last site of its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Address {
    /// A caller, through its edge or else its standby.
    Caller(Leg, Location),
    /// The relay with this number.
    Relay(u8),
    /// The live relay that rendezvous hashing picks for this key.
    Role(u64),
}

/// Everything that a relay needs to forward a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// What follows.
    pub kind: Kind,
    /// Who it is for.
    pub to: Address,
    /// The sites still to be crossed, starting with the one where the packet is now.
    pub path: Path,
    /// The call's backup path. It is carried only at the site where the two paths diverge.
    pub backup: Option<Path>,
    /// Its priority at a bottleneck.
    pub class: TrafficClass,
    /// How many times fast reroute has sent it round a failure. The limit of three prevents loops.
    pub detours: u8,
    /// The packet carries link state, and is counted as such.
    pub link_state: bool,
    /// The packet is for a caller that can't drop copies. So no relay on its way changes the edge that it names.
    pub is_pinned: bool,
}

/// The flag in the lengths byte: `is_pinned` on the way to a caller, and otherwise `link_state`.
const MARK: u8 = 1 << 3;

impl Header {
    /// The most that `detours` can be.
    pub const MAX_DETOURS: u8 = 3;

    /// Whether it is a copy of admitted video that its edge has sent on a second path, and that must keep to that path.
    pub fn is_spare_video(&self) -> bool {
        (self.kind, self.class, self.detours) == (Kind::Video, TrafficClass::BestEffort, Self::MAX_DETOURS)
    }

    /// An ordinary packet.
    pub fn new(kind: Kind, to: Address, path: Path) -> Self {
        Self {
            kind,
            to,
            path,
            backup: None,
            class: kind.class(),
            detours: 0,
            link_state: false,
            is_pinned: false,
        }
    }

    /// Writes the header at the start of `buffer`, and returns that part of it.
    #[inline]
    pub fn encode<'a>(&self, buffer: &'a mut [u8; MAX_HEADER]) -> &'a [u8] {
        let (path, backup) = (self.path.to_bytes(), self.backup.unwrap_or_default().to_bytes());
        let [path_len, backup_len] = [path[0] & 7, backup[0] & 7];
        // Each path is written at its full size, which is quicker, and what follows overwrites the excess.
        buffer[1..9].copy_from_slice(&path);
        buffer[2 + usize::from(path_len)..][..Path::MAX_SITES].copy_from_slice(&backup[1..]);
        let mut len = 2 + usize::from(path_len + backup_len);
        let mut put = |bytes: &[u8]| {
            buffer[len..len + bytes.len()].copy_from_slice(bytes);
            len += bytes.len();
        };
        let form = match self.to {
            Address::Caller(leg, Location { edge, standby }) => {
                let standby = standby.unwrap_or(edge);
                put(&leg.call.0.to_be_bytes());
                put(&[edge.site.0, edge.index, standby.site.0, standby.index]);
                leg.party as u8
            }
            Address::Relay(index) => {
                put(&[index]);
                2
            }
            Address::Role(key) => {
                put(&key.to_be_bytes());
                3
            }
        };
        let (class, mark) = (self.class as u8, if self.link_state || self.is_pinned { MARK } else { 0 });
        buffer[0] = self.kind as u8 | form << 2 | self.detours.min(Self::MAX_DETOURS) << 4 | (class & 3) << 6;
        buffer[1] = path_len | mark | backup_len << 4 | (class >> 2) << 7;
        &buffer[..len]
    }

    /// The caller that a packet is for, if it has at most one more link to cross. Nothing else of it is checked.
    #[inline]
    pub fn peek_caller(packet: &[u8]) -> Option<Leg> {
        let (&[flags, lengths], rest) =
            packet.split_first_chunk().filter(|([_, lengths], _)| lengths & 7 <= 2)?;
        let party = *[Party::A, Party::B].get(usize::from(flags >> 2 & 3))?;
        let call = rest.get(usize::from((lengths & 7) + (lengths >> 4 & 7))..)?.first_chunk()?;
        Some(Leg { call: CallId(u64::from_be_bytes(*call)), party })
    }

    /// Splits a packet into its header and its body.
    #[inline(always)]
    pub fn decode(packet: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let mut rest = packet;
        let [flags, lengths] = take(&mut rest)?;
        let path = take_path(&mut rest, lengths & 7)?.ok_or(Malformed)?;
        let backup = take_path(&mut rest, lengths >> 4 & 7)?;
        let to = match flags >> 2 & 3 {
            2 => Address::Relay(u8::from_be_bytes(take(&mut rest)?)),
            3 => Address::Role(u64::from_be_bytes(take(&mut rest)?)),
            party => {
                let [call @ .., a, b, c, d] = take::<12>(&mut rest)?;
                let call = CallId(u64::from_be_bytes(call));
                let [edge, standby] =
                    [(a, b), (c, d)].map(|(site, index)| RelayId { site: SiteId(site), index });
                let party = if party == 0 { Party::A } else { Party::B };
                let standby = (standby != edge).then_some(standby);
                Address::Caller(Leg { call, party }, Location { edge, standby })
            }
        };
        let kind = Kind::from_byte(flags & 3).ok_or(Malformed)?;
        let class = *TrafficClass::ALL.get(usize::from(flags >> 6 | (lengths >> 7) << 2)).ok_or(Malformed)?;
        let (is_marked, detours) = (lengths & MARK != 0, flags >> 4 & 3);
        let is_pinned = is_marked && matches!(to, Address::Caller(..));
        Ok((
            Self { kind, to, path, backup, class, detours, link_state: is_marked && !is_pinned, is_pinned },
            rest,
        ))
    }
}

fn take<const N: usize>(rest: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (first, after) = rest.split_first_chunk().ok_or(Malformed)?;
    *rest = after;
    Ok(*first)
}

#[inline]
fn take_path(rest: &mut &[u8], len: u8) -> Result<Option<Path>, Malformed> {
    let path = Path::from_bytes(rest, len).ok_or(Malformed)?;
    *rest = &rest[usize::from(len)..];
    Ok((len > 0).then_some(path))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_header_of_any_length_is_read_back_and_no_part_of_it_is(
            path in proptest::collection::vec(any::<u8>(), 1..8),
            backup in proptest::collection::vec(any::<u8>(), 0..8),
            (key, form, body) in (any::<u64>(), 0..3_usize, 0..9_usize),
        ) {
            let [path, backup] = [path, backup].map(|it| Path::new(it.into_iter().map(SiteId)).unwrap());
            let [edge, standby] = [1, 2].map(|index| RelayId { site: SiteId(key as u8), index });
            let leg = Leg { call: CallId(key), party: Party::B };
            let caller = Address::Caller(leg, Location { edge, standby: Some(standby) });
            let to = [caller, Address::Relay(key as u8), Address::Role(key)][form];
            let backup = Some(backup).filter(|it| !it.sites().is_empty());
            let (header, body) = (Header { backup, ..Header::new(Kind::Video, to, path) }, &[0xff; 8][..body]);
            let head = header.encode(&mut [0; MAX_HEADER]).to_vec();
            let packet = [&head, body].concat();
            prop_assert_eq!(Header::decode(&packet), Ok((header, body)));
            prop_assert!((0..head.len()).all(|len| Header::decode(&head[..len]).is_err()));
        }

        #[test]
        fn whatever_decodes_encodes_to_the_same_bytes(bytes in proptest::collection::vec(any::<u8>(), 0..40)) {
            if let Ok((header, body)) = Header::decode(&bytes) {
                prop_assert_eq!([header.encode(&mut [0; MAX_HEADER]), body].concat(), bytes.clone());
            }
        }
    }
}
