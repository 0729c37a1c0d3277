//! `[[access]]`: kinds of last mile.

use std::path::Path;

use serde::{Deserialize, Serialize};
use wire::{Rate, Span};

use crate::error::{Key, Mistake};
use crate::{Buffer, BufferKeys, Trace, file};

/// A kind of last mile. Each party that has it gets one of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// Its name in `[[calls]]` and in faults.
    pub name: String,
    /// One way.
    pub delay: Span,
    /// How much the delay varies.
    pub jitter: Span,
    /// The share lost in each direction, from 0 to 1.
    pub loss: f64,
    /// The mean length of a burst of loss.
    pub burst: Span,
    /// How long nothing moves in each stall.
    pub stall: Span,
    /// It stalls once in each period of this length.
    pub stall_every: Span,
    /// What it can carry from the party.
    pub up: Bandwidth,
    /// What it can carry to the party.
    pub down: Bandwidth,
    /// What happens to traffic above that.
    pub buffer: Buffer,
    /// Larger IP packets vanish.
    pub mtu: Option<u16>,
}

/// What one direction of a last mile can carry.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Bandwidth {
    /// Anything.
    #[default]
    Unlimited,
    /// A steady rate.
    Fixed(Rate),
    /// What a real network was seen to carry.
    Trace(Trace),
}

impl Bandwidth {
    /// Its long-term mean, if it has a limit.
    pub fn mean(&self) -> Option<Rate> {
        match self {
            Self::Unlimited => None,
            Self::Fixed(rate) => Some(*rate),
            Self::Trace(trace) => Some(trace.mean()),
        }
    }

    /// The bytes that it could have carried before this `position`, which counts from the start of its trace.
    pub fn bytes_before(&self, position: Span) -> u64 {
        match self {
            Self::Unlimited => 0,
            Self::Fixed(rate) => rate.bytes_in(position),
            Self::Trace(trace) => trace.bytes_before(position),
        }
    }

    /// The first position by which it could have carried so many `bytes`.
    pub fn position_of(&self, bytes: u64) -> Span {
        match self {
            Self::Unlimited => Span::ZERO,
            Self::Fixed(rate) => Span((u128::from(bytes) * 8_000_000).div_ceil(rate.0.into()) as u64),
            Self::Trace(trace) => trace.position_of(bytes),
        }
    }
}

impl Profile {
    /// The profiles of a scenario that lies in `folder`. Last comes the plain one, which has only `access_ms`.
    pub(crate) fn resolve_all(
        files: &[file::Access],
        delay: Span,
        folder: &Path,
    ) -> Result<Vec<Self>, Mistake> {
        let mut profiles: Vec<Self> = Vec::new();
        for (index, file) in files.iter().enumerate() {
            let key = Key::top("access").at(index);
            if profiles.iter().any(|profile| profile.name == file.name) {
                let problem = format!("two kinds of last mile are named \"{}\"", file.name);
                return Err(key.at("name").mistake(problem, "rename one"));
            }
            profiles.push(Self::resolve(file, &key, delay, folder)?);
        }
        profiles.push(Self { delay, ..Self::default() });
        Ok(profiles)
    }

    fn resolve(file: &file::Access, key: &Key, delay: Span, folder: &Path) -> Result<Self, Mistake> {
        let millis = |name, value: Option<f64>| key.at(name).millis(value.unwrap_or(0.0));
        let (stall, stall_every) = stalls(file, key)?;
        Ok(Self {
            name: file.name.clone(),
            delay: file.delay_ms.map_or(Ok(delay), |n| key.at("delay_ms").millis(n))?,
            jitter: millis("jitter_ms", file.jitter_ms)?,
            loss: key.at("loss_percent").percent(file.loss_percent.unwrap_or(0.0))?,
            burst: millis("burst_ms", file.burst_ms)?,
            stall,
            stall_every,
            up: bandwidth(file, key, ("up", file.up_mbps), folder)?,
            down: bandwidth(file, key, ("down", file.down_mbps), folder)?,
            buffer: Buffer::default().with(BufferKeys::resolve(key, file.queue, file.queue_ms)?),
            mtu: file.mtu,
        })
    }
}

fn stalls(file: &file::Access, key: &Key) -> Result<(Span, Span), Mistake> {
    match (file.stall_ms, file.stall_every_s) {
        (None, None) => Ok((Span::ZERO, Span::ZERO)),
        (Some(millis), Some(seconds)) => {
            let every = key.at("stall_every_s").period(seconds)?;
            let millis = key.at("stall_ms").within(millis, 0.0, every.as_millis_f64())?;
            Ok((Span::from_millis_f64(millis), every))
        }
        _ => Err(key.mistake("a stall has a length and a period", "give `stall_ms` and `stall_every_s`")),
    }
}

fn bandwidth(
    file: &file::Access,
    key: &Key,
    (direction, mbps): (&str, Option<f64>),
    folder: &Path,
) -> Result<Bandwidth, Mistake> {
    let rate_key = key.at(format!("{direction}_mbps"));
    match (&file.trace, mbps) {
        (None, None) => Ok(Bandwidth::Unlimited),
        (None, Some(mbps)) => rate_key.mbps(mbps).map(Bandwidth::Fixed),
        (Some(name), None) => {
            Trace::read(&folder.join(format!("{name}.{direction}")), &key.at("trace")).map(Bandwidth::Trace)
        }
        (Some(_), Some(_)) => Err(rate_key.mistake("a trace takes the place of both rates", "remove one")),
    }
}
