# A WebRTC call that is minted while a relay restarts has no sibling for its whole life

Status: mended

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), at `f169e02a`.

**How it shows.** London has two relays. One was down for 3 s, and a call was minted meanwhile. Nine seconds after its return the other was killed.
That call went to Paris, with a gap of 442 ms. The other six stock calls had gaps of under 200 ms. Promise 1 held.

**Cause.** `meshline minter` leaves out relays that fail `/readyz`, unless too few would remain (`minter/src/mint.rs`). It counts the neighbours' relays among those that remain.
A stock client can't learn a candidate later, as the library does. So each restart at a site of two, as in an upgrade, leaves such calls behind.

**Fix.** Since `07505411` it does not leave out a party's only sibling.

**Cost.** A party may dial that sibling while it is still down.

**Test.** `a_partys_only_sibling_is_named_though_it_is_down`, in `crates/runtime/minter/src/mint.rs`.
