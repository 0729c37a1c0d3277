# A removed issuer's unused tokens could still start a call

Status: mended

**Found by** a tester, in the code.

**How it showed.** In virtual time, with hand-made callers. Two sessions that were opened before their issuer's removal attached after it, and were admitted. And a party that had only rung and hung up was given a voucher, with which its token opens new sessions.

**Cause.** The issuer was checked only in a session's greeting. `vouches_for` took every leg that had hung up for one that had been admitted.

**Fix.** An edge closes a session that attaches without a fresh ticket, if its issuer has been removed and nobody has lately vouched for it. The caller must greet again. An edge vouches only for a leg that was admitted (`edge/vouching.rs`).

**Cost.** A party that is ringing when its issuer is removed can no longer move to its standby.

**Tests.** `sessions_that_were_opened_before_an_issuers_removal_start_no_call_after_it` and `no_edge_vouches_for_a_party_that_only_rang_and_hung_up` (relay).
