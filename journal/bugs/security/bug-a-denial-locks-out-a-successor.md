# Denying a user who has left locks her successor out of the call

Status: mended

**Found by** a tester.

**How it showed.** A leg went from one user to another with her own credential. The first was denied, and the second's media stopped, and she could not join again. It came with [the fix for a denied party's return](bug-a-denied-party-returned-on-another-credential.md).

**Cause.** `ice/src/lib.rs` moves all of `Shown` into `Barred`, which bars every credential that the leg has seen, even one that names another user.

**Fix** (`ice/src/denials.rs`). A denial bars the credentials of that leg which name the user, name nobody, or were shown from the same address as hers. If another is still in use, the call goes on with it, and only the barred addresses are forgotten.

A tester found her still barred at standbys that had heard of her address from the edge, and had given it the former user's name. Now only a check gives an address a user.

**Cost.** A user who holds another user's credential, and shows it from an address of its own, is taken for that user. [She always could be](bug-a-denied-party-returned-on-another-credential.md), by not showing her own.

**Tests.** `a_users_denial_does_not_touch_her_successor`, `a_successor_is_not_taken_for_the_denied_user_where_she_was_first_only_heard_of` and `a_denial_gives_a_leg_to_the_other_user_who_is_checking_for_it` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/second_credentials.py successor` and `stock/streams.py heir-barred`.
