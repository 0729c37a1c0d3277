//! The way to a caller that is attached away from its own site, and so is reached over a link.
//!
//! A failure multiplies copies of packets. The caller would drop them, but only after they had crossed that link.

/// A caller is sent a few hundred packets a second, and a copy comes within a few tenths of one.
const REMEMBERED: usize = 256;

#[derive(Debug)]
pub(crate) struct Away {
    /// Nothing is reserved on the link for its video.
    pub is_thinned: bool,
    /// The packets lately delivered, each known by the end of its authentication tag, which is as good as random.
    marks: [u32; REMEMBERED],
}

impl Away {
    pub fn new() -> Box<Self> {
        Box::new(Self { is_thinned: false, marks: [0; REMEMBERED] })
    }

    pub(super) fn is_repeat(&mut self, body: &[u8]) -> bool {
        let Some(&[place, a, b, c, d]) = body.last_chunk() else { return false };
        let mark = u32::from_le_bytes([a, b, c, d]);
        std::mem::replace(&mut self.marks[usize::from(place)], mark) == mark
    }
}
