//! The packets that the parties' own last miles lost or held, for which no relay is blamed.
//!
//! A stream crosses only its sender's uplink and its receiver's downlink, so nothing else excuses it.

use std::collections::{BTreeMap, BTreeSet};

use wire::Party;

use super::story::Story;
use super::stream::Fate;
use super::time::{LIFETIME, Time, time};
use crate::records::party_record::Entry;
use crate::{Datagram, Stream};

/// The most bytes that the library's headers, tags and acknowledgement add to a packet.
const WRAPPING: u16 = 100;

/// A packet's sender, stream and number.
type PacketId = (Party, u8, u32);

/// What one party's last mile lost and held. Each pair has its downlink, then its uplink.
#[derive(Default)]
pub struct Toll {
    /// For a WebRTC party.
    held_packets: BTreeMap<PacketId, Time>,
    lost_packets: BTreeSet<PacketId>,
    /// For the library: the longest hold of the datagrams that the party got, or sent, at each moment.
    held_datagrams: [BTreeMap<Time, Time>; 2],
    /// When each came to the last mile, and its size.
    lost_datagrams: [Vec<(Time, u16)>; 2],
}

impl Toll {
    pub fn note(&mut self, now: Time, entry: &Entry) {
        match *entry {
            Entry::Held { sender, channel, number, by } => {
                self.held_packets.entry((sender, channel, number)).or_insert(time(by));
            }
            Entry::Lost { sender, channel, number } => {
                _ = self.lost_packets.insert((sender, channel, number))
            }
            Entry::Crossed(Datagram { is_uplink, age, held: Some(held), .. }) => {
                let at_party = if is_uplink { now - time(age) } else { now };
                let longest = self.held_datagrams[usize::from(is_uplink)].entry(at_party).or_default();
                *longest = time(held).max(*longest);
            }
            Entry::Crossed(Datagram { is_uplink, size, age, held: None }) => {
                self.lost_datagrams[usize::from(is_uplink)].push((now - time(age), size));
            }
            _ => {}
        }
    }
}

/// Marks the very packets of a WebRTC stream. One that was held for more than the best path can `spare` is lost too.
pub fn mark_packets(fates: &mut [Fate], story: &Story, (sender, stream): (Party, Stream), spare: Time) {
    for (number, fate) in (0..).zip(fates) {
        let (id, mut tolls) = ((sender, stream as u8, number), story.sides.iter().map(|side| &side.toll));
        fate.held = tolls.clone().filter_map(|toll| toll.held_packets.get(&id)).sum();
        fate.is_last_miles = fate.delay.is_none()
            && (tolls.any(|toll| toll.lost_packets.contains(&id)) || fate.held > spare.max(0));
    }
}

/// The same for the library, whose datagrams are matched to packets by their times and sizes.
///
/// A packet was held as long as the datagrams that left as it was sent, and that came as it arrived. A lost datagram
/// accounts for one packet at most: of those of its size that were on their way, the one that fared worst.
pub fn match_datagrams(fates: &mut [Fate], story: &Story, sender: Party, best: Time) {
    let [up, down] = [sender, sender.other()].map(|party| &story.sides[party as usize].toll);
    for fate in fates.iter_mut() {
        let Some(delay) = fate.in_time() else { continue };
        let holds = [up.held_datagrams[1].get(&fate.sent), down.held_datagrams[0].get(&(fate.sent + delay))];
        fate.held = holds.into_iter().flatten().sum::<Time>().min(delay - best).max(0);
    }
    for &(at, size) in up.lost_datagrams[1].iter().chain(&down.lost_datagrams[0]) {
        let [first, end] = [at - LIFETIME, at].map(|until| fates.partition_point(|fate| fate.sent <= until));
        let suspects = fates[first..end].iter_mut().filter(|fate| {
            !fate.is_last_miles
                && size.checked_sub(fate.size).is_some_and(|more| more <= WRAPPING)
                && fate.delay.is_none_or(|delay| fate.sent + delay > at)
        });
        let worst = suspects.rev().max_by_key(|fate| fate.delay.map_or(Time::MAX, |delay| delay - fate.held));
        worst.into_iter().for_each(|fate| fate.is_last_miles = true);
    }
}
