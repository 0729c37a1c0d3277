//! One party's media packets, sent and received, in about three bytes each.
//!
//! Each entry is one variable-length number: a signed value, a kind and a stream. A packet's entry holds
//! only the time since the last one. Its size is that of the one before and its number is the next,
//! unless an entry of another kind has just said otherwise.

use serde::Serialize;
use wire::Instant;

/// One party's audio, or its video.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Stream {
    /// 50 small packets a second.
    Audio,
    /// A burst for each frame.
    Video,
}

impl Stream {
    pub(crate) const ALL: [Self; 2] = [Self::Audio, Self::Video];
}

// The kinds of entry.
const SENT: u64 = 0;
const RECEIVED: u64 = 1;
const RESIZED: u64 = 2;
const SKIPPED: u64 = 3;

/// What the writer and the reader both know from the entries so far.
#[derive(Debug, Default)]
pub(crate) struct Cursor {
    time: Instant,
    size: [u16; 2],
    next_received: [u32; 2],
}

impl Cursor {
    pub fn sent(&mut self, now: Instant, stream: Stream, size: u16, page: &mut Vec<u8>) {
        let before = std::mem::replace(&mut self.size[stream as usize], size);
        if size != before {
            put(RESIZED, stream, i64::from(size) - i64::from(before), page);
        }
        put(SENT, stream, self.step_to(now), page);
    }

    pub fn received(&mut self, now: Instant, stream: Stream, number: u32, page: &mut Vec<u8>) {
        let expected = std::mem::replace(&mut self.next_received[stream as usize], number.wrapping_add(1));
        if number != expected {
            put(SKIPPED, stream, i64::from(number) - i64::from(expected), page);
        }
        put(RECEIVED, stream, self.step_to(now), page);
    }

    fn step_to(&mut self, now: Instant) -> i64 {
        now.0.wrapping_sub(std::mem::replace(&mut self.time, now).0) as i64
    }
}

fn put(kind: u64, stream: Stream, value: i64, page: &mut Vec<u8>) {
    let zigzag = ((value << 1) ^ (value >> 63)) as u64;
    let mut entry = zigzag << 3 | kind << 1 | stream as u64;
    while entry >= 0x80 {
        page.push(entry as u8 | 0x80);
        entry >>= 7;
    }
    page.push(entry as u8);
}

/// One party's packets on one stream, in microseconds since time 0.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Packets {
    /// When each was sent and its size, by number.
    pub sent: Vec<(i64, u16)>,
    /// When each of the other party's arrived and its number, in order of arrival.
    pub received: Vec<(i64, u32)>,
}

/// Reads a party record's `pages` back, by stream. `zero` is time 0 on the writer's clock.
pub(crate) fn read<'a>(pages: impl Iterator<Item = &'a [u8]>, zero: i64) -> [Packets; 2] {
    let mut streams = [Packets::default(), Packets::default()];
    let (mut time, mut size, mut next) = (zero.wrapping_neg(), [0_u16; 2], [0_u32; 2]);
    let (mut entry, mut shift) = (0_u64, 0_u32);
    for &byte in pages.flatten() {
        entry |= u64::from(byte & 0x7f).wrapping_shl(shift);
        shift = shift.wrapping_add(7);
        if byte >= 0x80 {
            continue;
        }
        let (zigzag, stream) = (entry >> 3, entry as usize & 1);
        let value = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
        match entry >> 1 & 3 {
            RESIZED => size[stream] = size[stream].wrapping_add(value as u16),
            SKIPPED => next[stream] = next[stream].wrapping_add(value as u32),
            SENT => {
                time = time.wrapping_add(value);
                streams[stream].sent.push((time, size[stream]));
            }
            _ => {
                time = time.wrapping_add(value);
                streams[stream].received.push((time, next[stream]));
                next[stream] = next[stream].wrapping_add(1);
            }
        }
        (entry, shift) = (0, 0);
    }
    streams
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_written_is_read_back(entries: Vec<(bool, bool, u32, u16, u32)>) {
            let (mut cursor, mut page) = (Cursor::default(), Vec::new());
            let mut expected = [Packets::default(), Packets::default()];
            for (is_sent, is_video, time, size, number) in entries {
                let (now, stream) = (Instant(time.into()), Stream::ALL[usize::from(is_video)]);
                if is_sent {
                    cursor.sent(now, stream, size, &mut page);
                    expected[stream as usize].sent.push((i64::from(time) - 7, size));
                } else {
                    cursor.received(now, stream, number, &mut page);
                    expected[stream as usize].received.push((i64::from(time) - 7, number));
                }
            }
            prop_assert_eq!(read(page.chunks(5), 7), expected);
        }
    }
}
