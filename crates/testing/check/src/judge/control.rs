//! Checks that each acknowledged control message arrived exactly once, and in order.

use std::collections::{BTreeMap, BTreeSet};

use wire::Party;

use super::story::{Side, Story};
use super::time::Time;
use crate::LeftInCell;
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
    /// Of those that never came: the ones that were found in their cell afterwards, and the ones that it lacked.
    pub still_waiting: u64,
    pub gone: u64,
    /// The senders of those that never came.
    pub unheard: BTreeSet<Party>,
    /// Of those lost: the ones that never came, though their receiver ended sure that it had all.
    pub lost_though_settled: u64,
    pub duplicates: u64,
    pub out_of_order: u64,
    pub corrupt: u64,
    /// The first thing that went wrong, in words.
    pub first_fault: Option<String>,
}

impl Messages {
    pub fn of(story: &Story, mail: &[LeftInCell]) -> Self {
        let mut messages = Self::default();
        let left = |party| mail.iter().find(|it| (it.call, it.sender) == (story.call.number, party));
        if let [a, b] = &story.sides[..] {
            messages.follow(Party::A, a, b, left(Party::A));
            messages.follow(Party::B, b, a, left(Party::B));
        }
        messages
    }

    fn follow(&mut self, party: Party, sender: &Side, receiver: &Side, left: Option<&LeftInCell>) {
        let mut first_fault = self.first_fault.take();
        let mut blame = |count: &mut u64, seq: u64, what: &str| {
            *count += 1;
            first_fault.get_or_insert_with(|| format!("{party:?}'s message {seq} {what}"));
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
                    let has_come = received.contains(&seq);
                    self.unheard.extend((!has_come).then_some(party));
                    let mut fate = match left.map(|it| it.seqs.contains(&seq)) {
                        _ if has_come => {
                            self.collected_late += 1;
                            "was acknowledged, and delivered only after the time for collecting"
                        }
                        Some(true) => {
                            self.still_waiting += 1;
                            "was acknowledged, and was still waiting in the cell after the run"
                        }
                        Some(false) => {
                            self.gone += 1;
                            "was acknowledged and never delivered, and the cell does not have it"
                        }
                        None => "was acknowledged and never delivered",
                    };
                    if is_settled && !has_come {
                        self.lost_though_settled += 1;
                        fate = "was acknowledged and never delivered, though its receiver ended settled";
                    }
                    blame(&mut self.lost, seq, fate);
                }
                _ => {}
            }
        }
        self.first_fault = first_fault;
    }
}
