//! The endpoint's only source of randomness. It is seeded, so that a simulation replays.

use wire::Secret;

/// A generator with fast key erasure (Bernstein, 2017): each draw replaces the key that made it, by a one-way function.
/// So whoever reads a process's memory can't work out the ephemeral keys of its past handshakes.
pub(super) struct SeededRng {
    key: Secret,
}

impl SeededRng {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { key: Secret(seed) }
    }

    /// Up to 32 bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let drawn = self.key.derive(b"drawn");
        self.key = self.key.derive(b"next");
        *drawn.0.first_chunk().expect("no more than a key is drawn at once")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_state_gives_what_it_will_draw_and_nothing_that_it_has_drawn() {
        let mut rng = SeededRng::new([7; 32]);
        let past = [(); 8].map(|()| rng.bytes::<32>());
        assert!(!past.contains(&rng.key.0));

        let mut thief = SeededRng::new(rng.key.0);
        let stolen = [(); 8].map(|()| thief.bytes::<32>());
        assert!(stolen.iter().all(|key| !past.contains(key)));
        assert_eq!(stolen, [(); 8].map(|()| rng.bytes()));
    }
}
