//! The table of trunks, indexed by slot and by peer.

use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use wire::prefetch::{Pass, Way};
use wire::{Instant, LaneId, RelayId};

use super::Trunk;
use super::group::Group;
use crate::session::FastPath;
use crate::{AccessId, Health, Peer};

#[derive(Default)]
struct Slot {
    trunk: Option<Box<Trunk>>,
    /// While there is one, the trunk's session is out of date. It is folded back before anything can change the trunk.
    fast_path: Option<Box<FastPath>>,
}

#[derive(Default)]
pub struct Table {
    /// A caller's few are held inline, which spares each of its packets a page of memory.
    slots: SmallVec<[Slot; 4]>,
    free: Vec<u32>,
    relays: FxHashMap<RelayId, Group>,
    generation: u32,
}

impl Table {
    /// The slot of the trunk to `peer`, or of the first in its group, unless that is closed.
    pub fn find(&self, peer: Peer) -> Option<u32> {
        match peer {
            Peer::Relay(id) => self.relays.get(&id).map(|group| group.first),
            Peer::Access(id) if self.fast_path_to(id).is_some() => Some(id.slot),
            Peer::Access(id) => {
                self.get(id.slot).filter(|trunk| trunk.peer == peer && !trunk.closing).map(|_| id.slot)
            }
        }
    }

    /// The slot of the trunk to `peer` that carries this `flow`.
    #[inline]
    pub fn pick(&self, peer: Peer, flow: u32) -> Option<u32> {
        match peer {
            Peer::Relay(id) => self.relays.get(&id).map(|group| group.pick(flow)),
            Peer::Access(_) => self.find(peer),
        }
    }

    /// The slots of all the trunks to `peer`.
    pub fn members(&self, peer: Peer) -> impl Iterator<Item = u32> {
        let (group, access) = match peer {
            Peer::Relay(id) => (self.relays.get(&id), None),
            Peer::Access(_) => (None, self.find(peer)),
        };
        group.into_iter().flat_map(Group::slots).chain(access)
    }

    /// The slot of the trunk to one lane of a relay.
    pub fn find_lane(&self, LaneId { relay, lane }: LaneId) -> Option<u32> {
        self.members(Peer::Relay(relay)).find(|&slot| self[slot].lane == lane)
    }

    #[inline]
    pub fn group(&self, relay: RelayId) -> Option<&Group> {
        self.relays.get(&relay)
    }

    pub fn group_mut(&mut self, relay: RelayId) -> Option<&mut Group> {
        self.relays.get_mut(&relay)
    }

    pub fn get(&self, slot: u32) -> Option<&Trunk> {
        self.slots.get(slot as usize)?.trunk.as_deref()
    }

    pub fn fast_path(&self, slot: u32) -> Option<&FastPath> {
        self.slots.get(slot as usize)?.fast_path.as_deref()
    }

    #[inline]
    pub fn fast_path_to(&self, id: AccessId) -> Option<&FastPath> {
        self.fast_path(id.slot).filter(|fast_path| fast_path.id() == id)
    }

    pub fn fast_path_mut(&mut self, slot: u32) -> Option<&mut FastPath> {
        self.slots.get_mut(slot as usize)?.fast_path.as_deref_mut()
    }

    /// Puts a trunk that has just been heard, and has nothing to do, on its fast path if it may take that.
    pub fn try_fast_path(&mut self, now: Instant, slot: u32) -> Option<&FastPath> {
        let trunk = &mut self[slot];
        let (Peer::Access(id), Health::Good, false) = (trunk.peer, trunk.health, trunk.ready) else {
            return None;
        };
        self.slots[slot as usize].fast_path = Some(trunk.session.as_mut()?.take_fast_path(now, id)?);
        self.fast_path(slot)
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass, slot: usize) -> Option<()> {
        let entry = self.slots.get(slot)?;
        let pass = if self.slots.spilled() { pass.follow(entry)? } else { pass };
        let trunk = entry.trunk.as_deref()?;
        if let Some(fast_path) = &entry.fast_path {
            fast_path.prefetch(pass);
            return None;
        }
        let pass = pass.follow(trunk)?;
        trunk.session.as_ref()?.prefetch(pass);
        Some(())
    }

    /// Every slot that may be in use.
    pub fn slots(&self) -> std::ops::Range<u32> {
        0..self.slots.len() as u32
    }

    /// Adds a trunk to the group for `id`. They must be added in the order of their lanes.
    pub fn insert_relay(&mut self, id: RelayId, trunk: Trunk) {
        let slot = self.vacancy();
        self.relays.entry(id).and_modify(|group| group.push(slot)).or_insert(Group::new(trunk.lane, slot));
        self.slots[slot as usize].trunk = Some(Box::new(trunk));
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
        self.slots[id.slot()].trunk = Some(Box::new(trunk(Peer::Access(id))));
        id
    }

    /// Removes one trunk. If it is in a group, the other members must be removed too.
    pub fn remove(&mut self, slot: u32) -> Box<Trunk> {
        let trunk = std::mem::take(&mut self.slots[slot as usize]).trunk.expect("the slot is in use");
        if let Peer::Relay(id) = trunk.peer {
            self.relays.remove(&id);
        }
        self.free.push(slot);
        trunk
    }

    fn vacancy(&mut self) -> u32 {
        self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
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
        let Slot { trunk, fast_path } = &mut self.slots[slot as usize];
        let trunk = trunk.as_deref_mut().expect("the slot is in use");
        if let Some(fast_path) = fast_path.take() {
            leave_fast_path(trunk, fast_path);
        }
        trunk
    }
}

#[cold]
fn leave_fast_path(trunk: &mut Trunk, fast_path: Box<FastPath>) {
    // It has long left the cache.
    for pass in Pass::all(Way::Both, 3).filter_map(|pass| pass.follow(&*trunk)) {
        trunk.session.iter().for_each(|session| session.prefetch(pass));
    }
    // A trunk whose fast path has a payload is in the list of ready ones.
    trunk.ready = fast_path.has_unsent();
    trunk.session.as_mut().expect("a fast path has a session").leave_fast_path(fast_path);
}
