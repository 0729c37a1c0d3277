//! Converts the XDP program's timestamps to [`since_boot`](crate::since_boot).
//!
//! The program reads the host's clock. A process in a time namespace, as in some containers, reads that plus an offset.

use std::time::Duration;

/// How far this process's clock is ahead of the host's, in ns. It can't change while the process runs.
#[derive(Clone, Copy, Default)]
pub struct Offset(i64);

impl Offset {
    /// It is zero on a kernel without time namespaces, which has no such file.
    pub fn read() -> Self {
        let text = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        let words = text.split_whitespace().skip_while(|&word| word != "boottime").skip(1);
        let mut numbers = words.map_while(|word| word.parse::<i64>().ok());
        let offset = numbers.next().zip(numbers.next());
        offset.map(|(seconds, nanos)| Self(seconds * 1_000_000_000 + nanos)).unwrap_or_default()
    }

    pub fn convert(self, stamp: Duration) -> Duration {
        Duration::from_nanos((stamp.as_nanos() as u64).saturating_add_signed(self.0))
    }
}
