//! A table with a place for each relayed port, so that a packet needs no hash to find what belongs to one.

use wire::{Instant, Timers};

/// It grows to the lowest port in use, counted down from the last of the range. An heir builds these as it takes over, so
/// they must be no larger than the range.
pub struct ByPort<T> {
    last: u16,
    places: Vec<T>,
}

impl<T: Default> ByPort<T> {
    pub fn new(last: u16) -> Self {
        Self { last, places: Vec::new() }
    }

    pub fn get(&self, port: u16) -> Option<&T> {
        self.places.get(usize::from(self.last.wrapping_sub(port)))
    }

    pub fn get_mut(&mut self, port: u16) -> Option<&mut T> {
        self.places.get_mut(usize::from(self.last.wrapping_sub(port)))
    }

    pub fn entry(&mut self, port: u16) -> &mut T {
        let index = usize::from(self.last.wrapping_sub(port));
        if index >= self.places.len() {
            self.places.resize_with(index + 1, T::default);
        }
        &mut self.places[index]
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.places.iter()
    }

    pub fn take(&mut self, port: u16) -> T {
        self.get_mut(port).map(std::mem::take).unwrap_or_default()
    }
}

/// One timer for each port.
pub struct PortTimers {
    last: u16,
    timers: Timers,
}

impl PortTimers {
    pub fn new(last: u16) -> Self {
        Self { last, timers: Timers::default() }
    }

    pub fn set(&mut self, port: u16, at: Instant) {
        self.timers.set(self.last.wrapping_sub(port).into(), at);
    }

    /// A port whose timer is due. It is returned again until that is set anew.
    pub fn due(&self, now: Instant) -> Option<u16> {
        self.timers.due(now).map(|slot| self.last.wrapping_sub(slot as u16))
    }

    pub fn deadline(&self) -> Instant {
        self.timers.deadline()
    }
}
