//! For how long a sender's ledger and its packed mail are kept.
//!
//! Proxies may differ in their limits, and a sender's tokens in their lifetimes. So each write keeps every span at least as
//! long as the last write had it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::expiry;
use crate::Limits;
use crate::job::REQUEST_TIMEOUT;

/// More than the margins within [`Lifetimes`], and than a step of the cell's clock where those are short.
const MARGIN_S: u64 = 10;
/// With the default retention or more, a call is whole for at least this long after its last write.
const LEAST_WHOLE_S: u64 = 3_600;

/// For how many seconds after a ledger's last write each thing must be kept.
///
/// It has no order, since one may be the longer in one span and the shorter in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifetimes {
    pub ledger_s: u64,
    pub mail_s: u64,
    /// How much of that is only for mail that has yet to be collected.
    #[serde(default)]
    pub collection_s: u64,
    /// Whether `mail_s` covers all of the ledger's mail. 0.3.0 could keep that of an earlier write, if its `ledger_s` was longer.
    #[serde(default)]
    pub is_exact: bool,
}

impl Lifetimes {
    /// Those of a sender whose token lasts `token_s`. The margin is for the time from the commit to the acknowledgement.
    pub fn new(limits: Limits, token_s: u64) -> Self {
        let mail = limits.outlasting(token_s).fragment_lifetime();
        // A fragment may be kept one window too long, and its ledger must outlast it.
        let mail_s = (mail + expiry::window(mail) + REQUEST_TIMEOUT).as_secs() + 1;
        let has_full_retention = limits.retention_s >= Limits::default().retention_s;
        let mail_s = mail_s.max(if has_full_retention { LEAST_WHOLE_S } else { 0 });
        Self { ledger_s: mail_s + limits.memory_s, mail_s, collection_s: 0, is_exact: true }
    }

    /// For how long mail is kept that has been collected.
    pub fn collected_s(self) -> u64 {
        self.mail_s.saturating_sub(self.collection_s)
    }

    /// These, as they apply to a ledger that has mail. Where `mail_s` may be too short, the mail lasts as long as the ledger.
    pub fn of_mail(self) -> Self {
        let mail_s = if self.is_exact { self.mail_s } else { self.ledger_s };
        Self { mail_s, collection_s: mail_s.saturating_sub(self.collected_s()), is_exact: true, ..self }
    }

    /// The shortest that keep everything as long as these do, and as the `earlier` ones.
    pub fn covering(self, earlier: Self) -> Self {
        let mail_s = self.mail_s.max(earlier.mail_s);
        let collection_s = mail_s - self.collected_s().max(earlier.collected_s());
        Self { ledger_s: self.ledger_s.max(earlier.ledger_s), mail_s, collection_s, ..self }
    }

    /// Whether some proxy's write may have made these from the `earlier` ones. That of 0.3.0 looks at `ledger_s` first.
    pub fn may_come_after(self, earlier: Self) -> bool {
        (self.ledger_s, self.mail_s) >= (earlier.ledger_s, earlier.mail_s)
    }

    /// The lifetime of a group whose fragments last nearly as long as packed ones do, and no longer.
    pub fn of_group_s(self) -> u64 {
        let with_window_s = self.mail_s.saturating_sub(REQUEST_TIMEOUT.as_secs() + 1);
        let window_s = with_window_s / (u64::from(expiry::WINDOWS_IN_A_LIFETIME) + 1);
        with_window_s.saturating_sub(window_s.max(1))
    }

    /// For how long its mail may be collected, and no store drops it.
    pub fn surely_kept_s(self) -> u64 {
        let spare_s =
            self.collection_s.saturating_add(expiry::window(Duration::from_secs(self.mail_s)).as_secs());
        self.mail_s.min(self.ledger_s.saturating_sub(spare_s)).saturating_sub(MARGIN_S)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use wire::mail::{CLOSING, Claim, FIRST_NUMBER, MessageFragment, RECORD};
    use wire::{CallId, Leg, Party};

    use super::*;
    use crate::etcd::kept::Kept;
    use crate::etcd::shelf::Shelf;
    use crate::keys;
    use crate::rules::Account;

    const SENDER: Leg = Leg { call: CallId(7), party: Party::A };

    /// One proxy's write of a message, or of a goodbye.
    #[derive(Clone, Copy, Debug)]
    struct Write {
        limits: Limits,
        token_s: u64,
        is_message: bool,
        is_by_0_3_0: bool,
    }

    impl Write {
        /// For how long the manual says that its message is kept.
        fn promised_s(self) -> u64 {
            self.limits.retention_s + self.token_s + self.limits.collection_s()
        }

        fn apply(self, kept: &mut Kept, writes: u64) {
            let (earlier, had_mail) = (kept.lifetimes, kept.has_mail());
            let number = if self.is_message { FIRST_NUMBER + kept.packed.len() as u64 } else { RECORD };
            let mut account = Account { ledger: kept.ledger.clone(), waiting: 0 };
            let claim = Claim::new(1, writes - kept.packed.len() as u64);
            account.admit(&MessageFragment { number, body: vec![CLOSING] }, Some(claim), None, 99).unwrap();
            kept.ledger = account.ledger;
            kept.packed.extend(self.is_message.then(|| (number, vec![CLOSING])));
            let extra_s = self.token_s + if kept.has_mail() { self.limits.collection_s() } else { 0 };
            if self.is_by_0_3_0 {
                kept.lifetimes = None;
                kept.outlast(self.limits, extra_s, false);
                let both = earlier.into_iter().chain(kept.lifetimes);
                let winner = both.max_by_key(|it| (it.ledger_s, it.mail_s, it.collection_s));
                kept.lifetimes = winner.map(|it| Lifetimes { is_exact: false, ..it });
            } else {
                kept.outlast(self.limits, extra_s, had_mail);
            }
            assert!(earlier.is_none_or(|it| kept.lifetimes.unwrap().may_come_after(it)));
        }
    }

    fn write() -> impl Strategy<Value = Write> {
        let span = || prop::sample::select(vec![1, 5, 599, 600, 10_000, 86_400, 90_000, 604_800, 3_000_000]);
        (span(), span(), 0..18_u32, any::<[bool; 2]>()).prop_map(
            |(retention_s, memory_s, power, [is_message, is_by_0_3_0])| {
                let limits = Limits { retention_s, memory_s, ..Limits::default() };
                Write { limits, token_s: 1_u64 << power, is_message, is_by_0_3_0 }
            },
        )
    }

    /// What the sender has on a shelf at `now`, if both parties last wrote at 0, and the receiver has collected nothing.
    fn shelved(kept: &Kept, token_s: u64, now: u64) -> Kept {
        let (mut shelf, mut receiver) = (Shelf::new(&keys::shelf(SENDER.call)), Kept::default());
        Write { limits: Limits::default(), token_s, is_message: false, is_by_0_3_0: false }
            .apply(&mut receiver, 0);
        shelf.insert(SENDER, kept, 0);
        shelf.insert(SENDER.other(), &receiver, 0);
        shelf.prune(now);
        shelf.get(SENDER).unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4_000))]

        #[test]
        fn no_change_of_limits_on_any_proxy_expires_mail_early(writes in prop::collection::vec(write(), 1..6)) {
            let mut kept = Kept::default();
            (0..).zip(&writes).for_each(|(count, write)| write.apply(&mut kept, count));
            let messages = writes.iter().filter(|it| it.is_message);
            for (number, message) in (FIRST_NUMBER..).zip(messages) {
                prop_assert!(shelved(&kept, 1, message.promised_s()).packed.contains_key(&number));
                prop_assert!(kept.lifetimes.unwrap().of_mail().of_group_s() >= message.promised_s());
            }
        }

        #[test]
        fn with_the_same_limits_throughout_mail_is_not_kept_much_longer(write in write()) {
            let (write, mut kept) = (Write { is_by_0_3_0: false, is_message: true, ..write }, Kept::default());
            (0..3).for_each(|count| write.apply(&mut kept, count));
            let over_s = (write.promised_s() * 17 / 16 + MARGIN_S).max(LEAST_WHOLE_S);
            prop_assert!(shelved(&kept, 1, over_s).packed.is_empty());
        }
    }

    #[test]
    fn a_call_with_short_tokens_and_no_mail_is_whole_for_an_hour_after_both_have_hung_up() {
        let mut kept = Kept::default();
        Write { limits: Limits::default(), token_s: 64, is_message: false, is_by_0_3_0: false }
            .apply(&mut kept, 0);
        assert_eq!(shelved(&kept, 64, 3_599), kept);
        assert!(shelved(&kept, 64, 3_600).is_forgotten);
    }
}
