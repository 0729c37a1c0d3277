//! An index of all recorded pages, sorted by call, so that calls can be judged one at a time.

use rayon::prelude::*;
use wire::Party;

use super::time::Time;
use crate::records::packets::{self, Packets};
use crate::records::party_record::{self, Entry};
use crate::records::recording::{Heading, Topic};
use crate::{Recording, Run};

/// One machine's records.
pub type Machine<'a> = (&'a Run, &'a [Recording]);

#[derive(Clone, Copy)]
struct Page<'a> {
    heading: Heading,
    machine: u32,
    bytes: &'a [u8],
}

pub struct RecordIndex<'a> {
    pages: Vec<Page<'a>>,
    /// Time 0 on each machine's clock.
    pub zeros: Vec<Time>,
}

/// The pages of one call.
#[derive(Clone, Copy)]
pub struct Dossier<'a> {
    pages: &'a [Page<'a>],
    zeros: &'a [Time],
}

impl<'a> RecordIndex<'a> {
    /// Whatever is wrong with the recordings is added to `invalid`.
    pub fn new(machines: &[Machine<'a>], invalid: &mut Vec<String>) -> Self {
        let mut pages = Vec::new();
        for (machine, (_, recordings)) in (0..).zip(machines) {
            for read in recordings.par_iter().map(Recording::pages).collect::<Vec<_>>() {
                if read.is_none() {
                    invalid.push("a file of the callers' records is damaged or cut short".into());
                }
                pages.extend(read.into_iter().flatten().map(|(heading, bytes)| Page {
                    heading,
                    machine,
                    bytes,
                }));
            }
        }
        pages.par_sort_by_key(|page| page.heading);
        let count = pages.len();
        pages.dedup_by_key(|page| page.heading);
        if pages.len() < count {
            invalid.push("two party records claim the same party of the same call".into());
        }
        Self { pages, zeros: machines.iter().map(|(run, _)| run.zero.0 as Time).collect() }
    }

    /// In order of call number.
    pub fn dossiers(&self) -> Vec<Dossier<'_>> {
        let calls = self.pages.chunk_by(|a, b| a.heading.call == b.heading.call);
        calls.map(|pages| Dossier { pages, zeros: &self.zeros }).collect()
    }
}

impl<'a> Dossier<'a> {
    /// Where `party` kept its party record, if it kept one.
    pub fn machine(self, party: Party) -> Option<usize> {
        self.pages.iter().find(|page| page.heading.party == party).map(|page| page.machine as usize)
    }

    /// A party's entries, or `None` if they are damaged.
    pub fn entries(self, party: Party) -> Option<Vec<(Time, Entry)>> {
        party_record::read(self.on(party, Topic::Entries), self.zero(party))
    }

    /// A party's packets, by stream.
    pub fn packets(self, party: Party) -> [Packets; 2] {
        packets::read(self.on(party, Topic::Packets), self.zero(party))
    }

    fn zero(self, party: Party) -> Time {
        self.machine(party).map_or(0, |machine| self.zeros[machine])
    }

    fn on(self, party: Party, topic: Topic) -> impl Iterator<Item = &'a [u8]> {
        let wanted = move |page: &&Page| (page.heading.party, page.heading.topic) == (party, topic);
        self.pages.iter().filter(wanted).map(|page| page.bytes)
    }
}
