//! The app's receipts for the messages that it is given, one at a time.

use std::sync::{Mutex, MutexGuard};

use sdk::Call;

/// Why a message has no receipt, or a receipt no message.
#[derive(Debug, thiserror::Error)]
pub enum ReceiptError {
    /// The app named a message that it has not been given, or has confirmed already.
    #[error("message {0} is not waiting for a receipt; answer each `control` once, with its `seq`")]
    Unexpected(u64),
    /// The input has ended, so no receipt can come.
    #[error(
        "message {0} stays undelivered, since the input has ended; with --receipts, keep it open until `ended`"
    )]
    InputEnded(u64),
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Awaiting(u64),
    InputEnded,
}

/// Which message waits for its receipt. One thread prints the messages, and another reads the receipts.
#[derive(Default)]
pub struct Receipts(Mutex<State>);

impl Receipts {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics here")
    }

    /// Holds back the confirmation of message `seq`, which was just taken from the `call` and is about to be printed.
    pub fn expect(&self, call: &Call, seq: u64) -> Result<(), ReceiptError> {
        call.defer_confirmation();
        match &mut *self.state() {
            State::InputEnded => return Err(ReceiptError::InputEnded(seq)),
            state => *state = State::Awaiting(seq),
        }
        Ok(())
    }

    /// Takes the app's receipt for message `seq`.
    pub fn take(&self, call: &Call, seq: u64) -> Result<(), ReceiptError> {
        match &mut *self.state() {
            state @ &mut State::Awaiting(awaited) if awaited == seq => *state = State::Idle,
            _ => return Err(ReceiptError::Unexpected(seq)),
        }
        call.confirm();
        Ok(())
    }

    /// Notes that the input has ended.
    pub fn end(&self) -> Result<(), ReceiptError> {
        match std::mem::replace(&mut *self.state(), State::InputEnded) {
            State::Awaiting(seq) => Err(ReceiptError::InputEnded(seq)),
            State::Idle | State::InputEnded => Ok(()),
        }
    }
}
