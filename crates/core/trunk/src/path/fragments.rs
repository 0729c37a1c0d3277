//! Fragmentation and reassembly: a bundle or parity above the path MTU goes as two halves, in consecutive datagrams.
//!
//! Each half is authenticated on its own, so only the peer can make us buffer one. The first datagram stands for the
//! whole, and is acknowledged only once both have arrived. Retransmission and parity therefore ignore halves.

use std::collections::BTreeMap;

use wire::{MAX_DATAGRAM, Malformed};

use crate::format::{BodyKind, Fragment, Reader};

/// The most halves kept for reassembly. Both are sent together, so nearly all that wait have lost their other half. If
/// one is evicted too early, its bundle is retransmitted.
const MOST_WAITING: usize = 64;

/// With [`MOST_WAITING`], this bounds a session's memory at 45 kB.
const LONGEST_HALF: usize = MAX_DATAGRAM / 2;

/// Puts a `body` in `buffer`, behind its kind, and cuts that in two.
pub fn split<'a>(body_kind: BodyKind, body: &[u8], buffer: &'a mut Vec<u8>) -> [(Fragment, &'a [u8]); 2] {
    buffer.clear();
    buffer.push(body_kind.code());
    body_kind.write_fields(buffer);
    buffer.extend_from_slice(body);
    let (first, second) = buffer.split_at(buffer.len().div_ceil(2));
    [(Fragment::First, first), (Fragment::Second, second)]
}

/// A reassembled bundle or parity.
#[derive(Debug, PartialEq)]
pub struct Whole {
    /// The number of the first half's datagram.
    pub number: u64,
    pub body_kind: BodyKind,
    pub bytes: Vec<u8>,
}

/// The halves that wait, by the number of their first half's datagram.
#[derive(Default)]
pub struct Reassembly(BTreeMap<u64, (Fragment, Vec<u8>)>);

impl Reassembly {
    /// Takes the `fragment` that came in the datagram with this `number`. Gives the whole, if this completes it.
    pub fn add(&mut self, number: u64, fragment: Fragment, bytes: &[u8]) -> Result<Option<Whole>, Malformed> {
        let number = number.checked_sub((fragment == Fragment::Second).into());
        let number = number.filter(|_| bytes.len() <= LONGEST_HALF).ok_or(Malformed)?;
        let mut joined = match self.0.remove(&number) {
            Some((Fragment::First, first)) => [&first, bytes].concat(),
            Some((Fragment::Second, second)) => [bytes, &second].concat(),
            None => {
                self.0.insert(number, (fragment, bytes.to_vec()));
                if self.0.len() > MOST_WAITING {
                    self.0.pop_first();
                }
                return Ok(None);
            }
        };
        let mut reader = Reader(&joined);
        let [code] = reader.array()?;
        let body_kind @ (BodyKind::Bundle { .. } | BodyKind::Parity) = BodyKind::read(code, &mut reader)?
        else {
            return Err(Malformed);
        };
        joined.drain(..joined.len() - reader.0.len());
        Ok(Some(Whole { number, body_kind, bytes: joined }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESENT: BodyKind = BodyKind::Bundle { resend_offset: 300, has_parity: true };

    #[test]
    fn halves_are_joined_in_either_order() {
        let (mut buffer, mut reassembly) = (Vec::new(), Reassembly::default());
        let [(_, first), (_, second)] = split(RESENT, b"one bundle", &mut buffer);
        let whole = |number| Ok(Some(Whole { number, body_kind: RESENT, bytes: b"one bundle".to_vec() }));
        assert_eq!(reassembly.add(7, Fragment::First, first), Ok(None));
        assert_eq!(reassembly.add(10, Fragment::Second, second), Ok(None));
        assert_eq!(reassembly.add(8, Fragment::Second, second), whole(7));
        assert_eq!(reassembly.add(9, Fragment::First, first), whole(9));
        assert!(reassembly.0.is_empty());
    }

    #[test]
    fn a_peer_can_make_it_hold_only_so_much() {
        let mut reassembly = Reassembly::default();
        assert_eq!(reassembly.add(1, Fragment::First, &[0; LONGEST_HALF + 1]), Err(Malformed));
        assert_eq!(reassembly.add(0, Fragment::Second, &[]), Err(Malformed));
        (0..1_000).for_each(|number| assert_eq!(reassembly.add(number, Fragment::First, &[1]), Ok(None)));
        assert_eq!(reassembly.0.len(), MOST_WAITING);
        assert!(reassembly.add(1_000, Fragment::Second, &[]).unwrap().is_some());
    }

    #[test]
    fn a_half_is_never_split_again() {
        let (mut buffer, mut reassembly) = (Vec::new(), Reassembly::default());
        let [(_, first), (_, second)] = split(BodyKind::Fragment(Fragment::First), b"again", &mut buffer);
        assert_eq!(reassembly.add(1, Fragment::First, first), Ok(None));
        assert_eq!(reassembly.add(2, Fragment::Second, second), Err(Malformed));
    }
}
