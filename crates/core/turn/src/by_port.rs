//! A table with a place for each relayed port, so that a packet needs no hash to find what belongs to one.

use wire::{Instant, Timers};

/// It grows to the highest port in use, counted down from 65,535, where the usual range ends.
pub struct ByPort<T>(Vec<T>);

impl<T> Default for ByPort<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Default> ByPort<T> {
    pub fn get(&self, port: u16) -> Option<&T> {
        self.0.get(usize::from(!port))
    }

    pub fn get_mut(&mut self, port: u16) -> Option<&mut T> {
        self.0.get_mut(usize::from(!port))
    }

    pub fn entry(&mut self, port: u16) -> &mut T {
        let index = usize::from(!port);
        if index >= self.0.len() {
            self.0.resize_with(index + 1, T::default);
        }
        &mut self.0[index]
    }

    pub fn take(&mut self, port: u16) -> T {
        self.get_mut(port).map(std::mem::take).unwrap_or_default()
    }
}

/// One timer for each port.
#[derive(Default)]
pub struct PortTimers(Timers);

impl PortTimers {
    pub fn set(&mut self, port: u16, at: Instant) {
        self.0.set((!port).into(), at);
    }

    /// A port whose timer is due. It is returned again until that is set anew.
    pub fn due(&self, now: Instant) -> Option<u16> {
        self.0.due(now).map(|slot| !(slot as u16))
    }

    pub fn deadline(&self) -> Instant {
        self.0.deadline()
    }
}
