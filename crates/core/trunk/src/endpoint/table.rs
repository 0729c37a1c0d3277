//! The table of trunks, indexed by slot and by peer.

use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;
use wire::RelayId;
use wire::prefetch::Pass;

use super::Trunk;
use crate::{AccessId, Peer};

#[derive(Default)]
pub struct Table {
    slots: Vec<Option<Box<Trunk>>>,
    free: Vec<u32>,
    relays: FxHashMap<RelayId, u32>,
    generation: u32,
}

impl Table {
    /// The slot of the trunk to `peer`, unless that is closed.
    pub fn find(&self, peer: Peer) -> Option<u32> {
        match peer {
            Peer::Relay(id) => self.relays.get(&id).copied(),
            Peer::Access(id) => {
                self.get(id.slot).filter(|trunk| trunk.peer == peer && !trunk.closing).map(|_| id.slot)
            }
        }
    }

    pub fn get(&self, slot: u32) -> Option<&Trunk> {
        self.slots.get(slot as usize)?.as_deref()
    }

    pub fn prefetch(&self, pass: Pass, slot: usize) -> Option<()> {
        let entry = self.slots.get(slot)?;
        let (pass, trunk) = (pass.follow(entry)?, entry.as_deref()?);
        let pass = pass.follow(trunk)?;
        trunk.session.as_ref()?.prefetch(pass);
        Some(())
    }

    /// Every slot that may be in use.
    pub fn slots(&self) -> std::ops::Range<u32> {
        0..self.slots.len() as u32
    }

    pub fn insert_relay(&mut self, id: RelayId, trunk: Trunk) -> u32 {
        let slot = self.vacancy();
        self.slots[slot as usize] = Some(Box::new(trunk));
        self.relays.insert(id, slot);
        slot
    }

    pub fn reserve(&mut self) -> AccessId {
        self.generation = self.generation.wrapping_add(1);
        AccessId { slot: self.vacancy(), generation: self.generation }
    }

    pub fn release(&mut self, id: AccessId) {
        self.free.push(id.slot);
    }

    pub fn insert_access(&mut self, trunk: impl FnOnce(Peer) -> Trunk) -> AccessId {
        let id = self.reserve();
        self.slots[id.slot()] = Some(Box::new(trunk(Peer::Access(id))));
        id
    }

    pub fn remove(&mut self, slot: u32) -> Box<Trunk> {
        let trunk = self.slots[slot as usize].take().expect("the slot is in use");
        if let Peer::Relay(id) = trunk.peer {
            self.relays.remove(&id);
        }
        self.free.push(slot);
        trunk
    }

    fn vacancy(&mut self) -> u32 {
        self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        })
    }
}

impl Index<u32> for Table {
    type Output = Trunk;
    fn index(&self, slot: u32) -> &Trunk {
        self.get(slot).expect("the slot is in use")
    }
}

impl IndexMut<u32> for Table {
    fn index_mut(&mut self, slot: u32) -> &mut Trunk {
        self.slots[slot as usize].as_deref_mut().expect("the slot is in use")
    }
}
