//! The cores that are free, for rows that run side by side.

use std::sync::{Condvar, Mutex};

pub struct Pool {
    free: Mutex<Vec<usize>>,
    returned: Condvar,
}

/// Cores that go back to their pool when this is dropped.
pub struct Lease<'a> {
    pool: &'a Pool,
    pub cores: Vec<usize>,
}

impl Pool {
    pub fn new(cores: &[usize]) -> Self {
        Self { free: Mutex::new(cores.to_vec()), returned: Condvar::new() }
    }

    /// Waits until so many cores are free, and takes the lowest.
    pub fn take(&self, count: usize) -> Lease<'_> {
        let free = self.free.lock().expect("no holder panics");
        let mut free = self.returned.wait_while(free, |free| free.len() < count).expect("no holder panics");
        free.sort_unstable();
        Lease { pool: self, cores: free.drain(..count).collect() }
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.pool.free.lock().expect("no holder panics").append(&mut self.cores);
        self.pool.returned.notify_all();
    }
}
