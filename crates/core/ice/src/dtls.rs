//! Recognises a party by the numbers of its DTLS records. One with only a data channel has no SSRC to be known by.

use crate::rebinding::MOST_MISSING;

/// The epoch and the sequence number of the party's latest record.
#[derive(Default)]
pub struct RecordNumbers(u16, u64);

impl RecordNumbers {
    /// Notes `packet`, and says whether it is a record that goes on from the latest.
    pub fn go_on_with(&mut self, packet: &[u8]) -> bool {
        let Some((epoch, sequence)) = rtp::record_number(packet) else { return false };
        let is_near = |last: u64| sequence.abs_diff(last) <= MOST_MISSING.into();
        let goes_on = match epoch.checked_sub(self.0) {
            Some(0) => sequence > self.1 && is_near(self.1),
            Some(1) => is_near(0),
            _ => false,
        };
        if goes_on || (epoch, sequence) == (0, 0) {
            *self = Self(epoch, sequence);
        } else if epoch == self.0 && sequence < self.1 && !is_near(self.1) {
            // Another party has the address, and its numbers would in time come to where these stopped.
            self.1 = u64::MAX;
        }
        goes_on
    }
}
