//! Second copies, which a failure multiplies. The caller would drop them, but only after they had crossed its link.

/// A caller is sent a few hundred frames a second, and a copy comes within a few tenths of one.
const REMEMBERED: usize = 256;

/// The frames lately delivered, each known by the end of its seal, which is as good as random.
#[derive(Debug)]
pub(crate) struct Repeats([u32; REMEMBERED]);

impl Default for Repeats {
    fn default() -> Self {
        Self([0; REMEMBERED])
    }
}

impl Repeats {
    /// Notes a frame, and says whether it has been seen before.
    pub fn note(&mut self, body: &[u8]) -> bool {
        let Some(&[place, a, b, c, d]) = body.last_chunk() else { return false };
        let mark = u32::from_le_bytes([a, b, c, d]);
        std::mem::replace(&mut self.0[usize::from(place)], mark) == mark
    }
}
