//! A change of the directory, in two steps, so that the work which grows with the fleet need not hold up a lane.

use std::sync::Arc;

use forward::layout::{Layout, RelayChange};
use wire::{Directory, Instant, LaneId};

use crate::Relay;

/// A new directory, with all that one lane needs to know of how it differs from the last.
pub struct DirectoryUpdate {
    old: Arc<Directory>,
    new: Arc<Directory>,
    changes: Vec<RelayChange>,
    /// `None` if the sites and links are as they were.
    layout: Option<Layout>,
}

impl DirectoryUpdate {
    /// Compares the `old` [directory](Relay::directory) of a `lane` with a `new` one. Any thread may do this.
    pub fn new(lane: LaneId, old: Arc<Directory>, new: Arc<Directory>) -> Self {
        let layout = (!new.has_same_fleet(&old)).then(|| Layout::new(&new, lane));
        let changes = if layout.is_some() { RelayChange::between(&old, &new) } else { Vec::new() };
        Self { old, new, changes, layout }
    }
}

impl Relay {
    /// Which lane this is, and the directory that it has in force.
    pub fn directory(&self) -> (LaneId, Arc<Directory>) {
        (self.parts.view.id(), self.parts.view.directory.clone())
    }

    /// Applies a new directory in one step.
    pub fn set_directory(&mut self, now: Instant, directory: Arc<Directory>) {
        let (lane, old) = self.directory();
        self.update_directory(now, &mut DirectoryUpdate::new(lane, old, directory));
    }

    /// Applies an `update`. That keeps the old directory alive, so that another thread can free it.
    pub fn update_directory(&mut self, now: Instant, update: &mut DirectoryUpdate) {
        let (me, DirectoryUpdate { old, new, changes, layout }) = (self.parts.view.me, update);
        if !Arc::ptr_eq(old, &self.parts.view.directory) {
            return self.set_directory(now, new.clone());
        }
        // A new site may not run yet, and must not make a relay unready that has only just become ready.
        if layout.is_some() && self.knows_every_link() {
            self.awaits_links_until = self.now;
        }
        let lost_keys = || changes.iter().filter(|it| it.loses_key());
        if lost_keys().any(|it| it.relay.site == me.site) {
            self.distribution.on_sibling_removed(now);
        }
        if lost_keys().next().is_some() {
            self.edge.forget_releases(me);
        }
        self.parts.webrtc.agent.set_directory(now, new.clone());
        self.edge.announce_resized(&mut self.parts, new, changes);
        self.removal.reload(now, &mut self.parts, new.clone(), changes);
        self.parts.follow(now, new.clone(), layout.take());
        self.removal.notify_or_close(now, &mut self.parts);
        self.edge.announce_changes(now, &mut self.parts, old, changes);
        self.parts.send_messages(now);
    }
}
