//! Checks that each acknowledged control message arrived exactly once, and in order.

use std::collections::{BTreeMap, BTreeSet};

use super::story::Side;
use super::time::Time;
use crate::records::party_record::Entry;

/// The messages of one call.
#[derive(Default)]
pub struct Messages {
    pub offered: u64,
    /// How long each acknowledgement took.
    pub ack_times: Vec<Time>,
    pub acked_while_away: u64,
    pub lost: u64,
    /// Of those lost: the ones that came once the time for collecting was over.
    pub collected_late: u64,
    /// Of those lost: the ones that never came, though their receiver ended sure that it had all.
    pub lost_though_settled: u64,
    pub duplicates: u64,
    pub out_of_order: u64,
    pub corrupt: u64,
    /// The first thing that went wrong, in words.
    pub first_fault: Option<String>,
}

impl Messages {
    pub fn of(sides: &[Side]) -> Self {
        let mut messages = Self::default();
        if let [a, b] = sides {
            messages.follow("A", a, b);
            messages.follow("B", b, a);
        }
        messages
    }

    fn follow(&mut self, name: &str, sender: &Side, receiver: &Side) {
        let mut first_fault = self.first_fault.take();
        let mut blame = |count: &mut u64, seq: u64, what: &str| {
            *count += 1;
            first_fault.get_or_insert_with(|| format!("{name}'s message {seq} {what}"));
        };
        let (mut received, mut in_time, mut is_settled) = (BTreeSet::new(), None, false);
        for (_, entry) in &receiver.control {
            let highest = received.last().copied().unwrap_or(0);
            match *entry {
                Entry::ControlReceived { seq } if !received.insert(seq) => {
                    blame(&mut self.duplicates, seq, "was delivered twice");
                }
                Entry::ControlReceived { seq } if seq < highest => {
                    blame(&mut self.out_of_order, seq, "was delivered after a later one");
                }
                Entry::ControlGarbled => {
                    blame(&mut self.corrupt, highest + 1, "was due, and something else came")
                }
                Entry::Overtime => _ = in_time.get_or_insert_with(|| received.clone()),
                Entry::Ended { is_settled: is_so } => is_settled = is_so,
                _ => {}
            }
        }
        let (in_time, mut waiting) = (in_time.as_ref().unwrap_or(&received), BTreeMap::new());
        for (now, entry) in sender.control.iter().take_while(|(_, entry)| *entry != Entry::Overtime) {
            match *entry {
                Entry::ControlOffered { seq } => {
                    self.offered += 1;
                    waiting.extend(seq.map(|seq| (seq, *now)));
                }
                Entry::ControlAcked { seq } => {
                    let Some(offered) = waiting.remove(&seq) else { continue };
                    self.ack_times.push(now - offered);
                    self.acked_while_away += u64::from(receiver.offline.contains(*now));
                    if in_time.contains(&seq) {
                        continue;
                    }
                    let fate = if received.contains(&seq) {
                        self.collected_late += 1;
                        "was acknowledged, and delivered only after the time for collecting"
                    } else if is_settled {
                        self.lost_though_settled += 1;
                        "was acknowledged and never delivered, though its receiver ended settled"
                    } else {
                        "was acknowledged and never delivered"
                    };
                    blame(&mut self.lost, seq, fate);
                }
                _ => {}
            }
        }
        self.first_fault = first_fault;
    }
}
