//! What a goodbye says, whether it comes as a fragment, in a note or in a record.

use serde::{Deserialize, Serialize};
use wire::access::{Reason, Refusal};

use super::fragment::MessageId;

/// Begins the text of a goodbye that has no refusal. No encoded message begins so.
const NO_REFUSAL: u8 = 0;

/// Why a party said goodbye.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    HungUp,
    /// The other party had hung up first.
    PeerHungUp,
    /// The call was refused, or one of its parties was denied.
    Refused(Refusal),
}

impl Cause {
    /// From the two fields that hold it in a checkpoint or a record.
    pub fn of(refusal: Option<Refusal>, is_answer: bool) -> Self {
        refusal.map_or(if is_answer { Self::PeerHungUp } else { Self::HungUp }, Self::Refused)
    }

    pub fn refusal(self) -> Option<Refusal> {
        if let Self::Refused(refusal) = self { Some(refusal) } else { None }
    }

    pub fn is_denial(self) -> bool {
        self.refusal().is_some_and(|it| it.reason == Reason::Denied)
    }
}

/// The content of a goodbye.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Farewell {
    pub cause: Cause,
    /// The last message that the app sent before it, even if that was given up. Number 0 if there is none.
    pub last: MessageId,
    /// The `last` of the other party's goodbye, if that came first. Its own record may never get it.
    pub answered: MessageId,
}

/// What follows the refusal in a fragment or a note. Versions up to 0.2.0 neither write nor read it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Details {
    is_answer: bool,
    last: MessageId,
    answered: MessageId,
}

impl Farewell {
    pub fn of(refusal: Option<Refusal>, Details { is_answer, last, answered }: Details) -> Self {
        Self { cause: Cause::of(refusal, is_answer), last, answered }
    }

    pub fn details(self) -> Details {
        Details { is_answer: self.cause == Cause::PeerHungUp, last: self.last, answered: self.answered }
    }

    /// The text of its fragment.
    pub fn encode(self) -> Vec<u8> {
        match self.cause.refusal() {
            Some(refusal) => wire::encode(&(refusal, self.details())),
            None => [&[NO_REFUSAL], &wire::encode(&self.details())[..]].concat(),
        }
    }

    pub fn decode(text: &[u8]) -> Self {
        let details = match text {
            [NO_REFUSAL, details @ ..] => wire::decode(details),
            _ => wire::decode::<(Refusal, Details)>(text).map(|it| it.1),
        };
        Self::of(wire::decode(text).ok(), details.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn this_version_and_the_released_ones_read_each_others_goodbyes() {
        let refusal = Refusal { reason: Reason::Capacity, retry_after: wire::Span::from_secs(5) };
        for cause in [Cause::HungUp, Cause::PeerHungUp, Cause::Refused(refusal)] {
            let farewell = Farewell { cause, last: MessageId(7, 3), answered: MessageId(9, 1) };
            assert_eq!(Farewell::decode(&farewell.encode()), farewell);
            assert_eq!(wire::decode(&farewell.encode()).ok(), cause.refusal());
            let released = cause.refusal().map(|it| wire::encode(&it)).unwrap_or_default();
            assert_eq!(Farewell::decode(&released), Farewell::of(cause.refusal(), Details::default()));
        }
    }
}
