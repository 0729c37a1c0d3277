//! The admitted calls that a relay must still know after a restart. The shell saves them.

use serde::{Deserialize, Serialize};
use wire::{Instant, Leg, Span};

use crate::Relay;
use forward::signal::TokenDigest;

/// Dates are rounded down to this many seconds, so that steady calls seldom change what is saved.
const DATE_STEP_S: u64 = 10;

/// A party whose credential is honoured though it has expired, or its issuer has been removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    leg: Leg,
    /// Its token, or `None` for its ICE credential.
    token: Option<TokenDigest>,
    /// In seconds since 1970.
    until: u64,
}

impl Admission {
    /// The same by a wall clock that is so many seconds `ahead` of the one that dated it.
    pub fn redated(self, ahead: i64) -> Self {
        Self { until: self.until.saturating_add_signed(ahead), ..self }
    }
}

impl Relay {
    /// The parties of admitted calls, and those that have fallen silent and may still come back.
    pub fn admissions(&self, now: Instant) -> Vec<Admission> {
        let by_ice = self.parts.webrtc.agent.admitted(now).map(|(leg, until)| (leg, None, until));
        let by_token = self.edge.admitted_tokens(now).map(|(leg, (token, until))| (leg, Some(token), until));
        let date = |at| self.edge.wall_clock().unix_time(at) / DATE_STEP_S * DATE_STEP_S;
        let current = by_ice.chain(by_token).filter(|&(.., until)| now < until);
        current.map(|(leg, token, until)| Admission { leg, token, until: date(until) }).collect()
    }

    /// Takes up those that an earlier run has `saved`, as if their parties had fallen silent when it did so.
    pub fn restore_admissions(&mut self, now: Instant, saved: &[Admission]) {
        let (today, lane) = (self.edge.wall_clock().unix_time(now), self.parts.view.lane);
        for it in saved.iter().filter(|it| today < it.until && lane.carries(it.leg.call)) {
            let lasts = Span::from_secs((it.until - today).min(u32::MAX.into()));
            match it.token {
                Some(token) => self.edge.restore_token(now, it.leg, token, lasts),
                None => self.parts.webrtc.agent.let_return(now, it.leg, lasts),
            }
        }
    }
}
