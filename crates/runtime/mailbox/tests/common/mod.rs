//! What the tests of every backend share.

use std::time::{Duration, Instant};

use meshline_mailbox::Mailbox;
use wire::mail::{MAX_FRAGMENT, MessageFragment, Reply, Request};
use wire::{CallId, Leg, Party};

/// No step of a test takes this long, even on a busy machine.
pub const AGES: Duration = Duration::from_secs(60);

pub fn sender(call: u64) -> Leg {
    Leg { call: CallId(call), party: Party::A }
}

pub fn fragment(number: u64, body: &str) -> MessageFragment {
    MessageFragment { number, body: body.into() }
}

pub fn largest(number: u64) -> MessageFragment {
    MessageFragment { number, body: vec![number as u8; MAX_FRAGMENT] }
}

/// Asks until there is an answer, as a caller would.
pub async fn insist(mailbox: &Mailbox, asker: Leg, request: Request) -> Vec<Reply> {
    let start = Instant::now();
    loop {
        let replies = mailbox.answer(asker, request.clone()).await;
        if !replies.is_empty() {
            return replies;
        }
        assert!(start.elapsed() < AGES, "the store never answered");
    }
}

/// Asks everything at once, so that the requests share batches.
pub async fn insist_on_all(requests: impl IntoIterator<Item = (Mailbox, Leg, Request)>) -> Vec<Vec<Reply>> {
    let ask = |(mailbox, asker, request)| tokio::spawn(async move { insist(&mailbox, asker, request).await });
    let mut answers = Vec::new();
    for task in requests.into_iter().map(ask).collect::<Vec<_>>() {
        answers.push(task.await.unwrap());
    }
    answers
}
