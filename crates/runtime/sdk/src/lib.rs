//! The caller library: join a call, exchange media and control messages, hang up.
//!
//! ```no_run
//! use meshline_sdk::{Call, Config, Event, Stream, read_credential};
//!
//! let call = Call::join(&read_credential("alice.json")?, Config::default())?;
//! call.send_message(b"ring")?;
//! while let Some(event) = call.next_event(None) {
//!     match event {
//!         Event::Admitted(_) => call.send_media(Stream::Audio, b"one Opus frame")?,
//!         Event::Message { body, .. } if body == b"bye" => call.hang_up(),
//!         _ => {}
//!     }
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! A [`Call`] can be shared between threads. Most apps give one to [`Call::next_media`] and one to
//! [`Call::next_event`], so that neither waits for the other.

mod call;
mod clock;
mod error;
mod event;
mod network;
mod saver;
mod shared;
mod state_file;

pub use call::{Call, Config};
pub use caller::{
    Checkpoint, ControlError, EndReason, Interruption, MAX_MESSAGE, MAX_PAYLOAD, MAX_WINDOW, MessageStreamId,
    Placement, Quality, SendError, Stream, Summary,
};
pub use error::{Error, parse_credential, read_credential};
pub use event::{Event, Packet};
pub use wire::access::{AllowedVideo, Bottleneck, Reason, Refusal};
pub use wire::{Credential, Deadline, Span, VideoRate};
