//! A packet's age. A stock client does not say when it sent one, so that is estimated.
//!
//! | what delays it | estimated by | from |
//! |---|---|---|
//! | a queue on the uplink | [`Uplink`] | RTP timestamps, limited by echoes |
//! | a stall of the client's host | [`Stalls`] | the silences in what it sends |
//! | a slow way through the client's former edge | [`Overtaking`] | newer packets of its stream |

mod b_frames;
mod clock_rate;
mod clock_reading;
mod gain;
mod history;
mod overtaking;
mod run;
mod stalls;
mod stream;
mod uplink;

pub use self::clock_reading::ClockReading;
pub use self::history::OLDEST_RESENT;
pub use self::overtaking::Overtaking;
pub use self::stalls::Stalls;
pub use self::stream::{PAUSE, STOPPED};
pub use self::uplink::{DRAINING, NOTABLE, Uplink};
