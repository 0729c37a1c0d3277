//! What a relay keeps of a stock party, whichever protocol has brought it. `docs/design/stock-parties.md` has the design.
//!
//! ```text
//! a datagram → one lookup → the party's media record → the switch
//!                  anything unusual → control (ICE or TURN) → rewrites the record's terms
//! ```
//!
//! - `record`: the [`MediaRecord`], and a packet's way through it in each direction
//! - `terms`: what control has decided for it
//! - `state`, `grants`: what another relay needs in order to carry the party on
//! - `last_mile`: how long one of the party's addresses takes to reach, by its echoes
//! - `rate`, `shaper`: reserving the rate that a party sends, and shaping it to that rate
//! - `downlink`, `resequencer`: sending the party each packet once, and in order
//! - `audio_clock`, `floor`: what keeps a packet from passing twice when the party changes edge

mod audio_clock;
mod downlink;
mod floor;
mod grants;
mod last_mile;
mod rate;
mod record;
mod resequencer;
mod shaper;
mod state;
mod terms;

pub use rtp::age::ClockReading;

pub use self::audio_clock::AudioClock;
pub use self::floor::Floor;
pub use self::grants::{Grants, MOST_PEERS, Ungranted};
pub use self::last_mile::{AWAY_INTERVAL, LastMile, Open};
pub use self::rate::Follower;
pub use self::record::{DTLS_LIFETIME, Dated, MOST_HELD, Media, MediaRecord, News, Sending, Verdict};
pub use self::shaper::{Shaper, Verdict as Shaped};
pub use self::state::{
    Attendance, Carried, FarEnd, Habits, IceProof, Pairing, Proof, Signing, State, TurnProof,
};
pub use self::terms::Terms;
