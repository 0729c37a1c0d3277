# Adding or removing a site, a cell or a proxy stranded mail

Status: mended

**How it showed.** Sites were added near Paris and its relay was killed, or a party's home site was removed: the other edges in its credential sent it away, and it never reached its mailbox.
A cell with mail could be taken out of the directory, and the documents' way to retire one did not exist. Replacing a host left a cell one proxy without a word. A store's new address was ignored.

**Cause.** An edge judged an old credential by the new list of neighbours. Nothing kept a cell apart from new calls while it drained.

**Fix.** A token names its edges, and those take the call whatever the directory says later. A WebRTC credential has no room for that, so `meshline fleet` also keeps a site's former neighbours at the end of its list.
A cell can be `retiring`, which minters skip, and `meshline publish` drops only such a cell. Nor does it replace all of a cell's proxies at once. `meshline fleet` makes a new relay a proxy of a cell that has too few, and refuses to leave one with a single proxy, to move it, or to use its number again.

**Cost.** About 50 bytes in a token. Lists of neighbours grow, and one token can be shown at more sites, until the operator trims them.
Nothing knows when a retiring cell's last token expires. If it is dropped too soon, its parties can't reach it, and end unsettled.

**Tests.** `a_credential_outlasts_…` (relay), `daemon/src/fleet/tests.rs`, `a_cell_is_dropped_only_once_it_is_retiring` (fleet).
