//! Why a call was not admitted.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Span;

/// Why a call was not admitted, and when it is worth trying again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WrittenRefusal", into = "WrittenRefusal")]
pub struct Refusal {
    /// Why.
    pub reason: Reason,
    /// When.
    pub retry_after: Span,
}

/// The reasons for a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reason {
    /// There is no capacity for the call and its backup.
    Capacity,
    /// No working path joins the two parties in time.
    Unreachable,
    /// By this edge's clock the token has expired.
    Expired,
    /// The operator has shut out the call, or this user. It ends a call that was admitted, too.
    Denied,
    /// One party is a stock WebRTC client and the other uses the library. Neither could read the other's media.
    Incompatible,
    /// There is a path, but packets would miss the call's [deadline](crate::Deadline) for its slow last miles.
    Slow {
        /// The age that they would be counted as. A deadline must be at least 20 ms longer.
        age_ms: u16,
    },
}

impl Reason {
    /// The word that apps are told.
    pub fn name(self) -> &'static str {
        match self {
            Self::Capacity => "capacity",
            Self::Unreachable => "unreachable",
            Self::Expired => "expired",
            Self::Denied => "denied",
            Self::Incompatible => "incompatible",
            Self::Slow { .. } => "slow",
        }
    }

    /// The figure of [`Self::Slow`].
    pub fn age_ms(self) -> Option<u16> {
        if let Self::Slow { age_ms } = self { Some(age_ms) } else { None }
    }
}

impl fmt::Display for Reason {
    /// Its name, and any figure: `slow: 620 ms`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())?;
        self.age_ms().map_or(Ok(()), |age_ms| write!(f, ": {age_ms} ms"))
    }
}

/// A refusal in a message. A reader drops a message whose reason it does not know, so [`Reason::Slow`] is written as
/// [`Reason::Unreachable`] with an age.
#[derive(Serialize, Deserialize)]
struct WrittenRefusal {
    reason: Reason,
    retry_after: Span,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    age_ms: Option<u16>,
}

impl From<Refusal> for WrittenRefusal {
    fn from(Refusal { reason, retry_after }: Refusal) -> Self {
        let age_ms = reason.age_ms();
        Self { reason: age_ms.map_or(reason, |_| Reason::Unreachable), retry_after, age_ms }
    }
}

impl From<WrittenRefusal> for Refusal {
    fn from(WrittenRefusal { reason, retry_after, age_ms }: WrittenRefusal) -> Self {
        Self { reason: age_ms.map_or(reason, |age_ms| Reason::Slow { age_ms }), retry_after }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_released_reader_takes_slow_for_unreachable() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Released {
            reason: Reason,
            retry_after: Span,
        }
        let (reason, retry_after) = (Reason::Unreachable, Span(5));
        let slow = Refusal { reason: Reason::Slow { age_ms: 620 }, retry_after };
        let (written, released) = (crate::encode(&(slow, 7)), Released { reason, retry_after });
        assert_eq!(crate::encode(&Refusal { reason, retry_after }), crate::encode(&released));
        assert_eq!(crate::decode(&written), Ok((slow, 7)));
        assert_eq!(crate::decode(&written), Ok((released, 7)));
    }
}
