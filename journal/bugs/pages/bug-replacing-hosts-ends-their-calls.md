# Replacing hosts, or changing their addresses, ends the calls that are under way

Status: mended for the library, and for pages whose relays are replaced. For stock clients no fix is possible in a relay.

**Found by** a tester.

**How it showed.** Each relay got a successor at its site and was then removed, or was moved to a new address. The call went silent and ended `lost`, while every relay was ready.

**Cause.** A caller dials only the edges of its credential. Edges correct their ports and keys (`relay/src/edge/rekeying.rs`), but never name a new relay or address.

**Fix.** An edge tells a caller the relays that a new credential would name (`Edges`), if its token names others, or if the edge has seen one of them move. It repeats that as the caller attaches.
The caller adds the new ones to those of its credential, and treats a new address as it does [a new key](../failover/bug-a-call-does-not-learn-a-new-key.md). It has each later edge check all that (`CheckEdges`), whose list replaces the last.
An address in a credential stands unless the relay was seen to move from it, since it may be a forwarder's.
An edge that started after a token was minted can't know what moved before that. So it sends its list when that caller asks about a relay that does not answer, and the caller dials both addresses by turns (`a_caller_finds_a_relay_that_moved_before_its_edge_started`). A relay behind a forwarder is then found one dial later, at most.

A page is told of such relays too, in the `status` on its socket (`daemon/src/web/socket.rs`). It keeps the latest 16 through a reload, and gives them to its browser as candidates. It never gives up those of its credential.

**Cost.** Such a caller is sent up to 500 bytes every 10 s. A stolen edge can make its callers send hellos to any address, at the pace of their dials, until they have another edge.

**What is left.** A page is not told of a relay's new address, which is untried (`known_issue_a_page_is_not_told_of_a_relays_new_address`).
A stock client learns a candidate only from its app, or from a check that is signed with its own ICE password, which no relay knows. So its app must give it a new credential.

**Tests.** `a_call_outlives_every_relay_that_its_credentials_name` and the three after it in `rekeying.rs` (relay), and the three cases of `upkeep/hosts_replaced_under_a_call.py`. Expected to fail: `known_issue_a_webrtc_call_ends_with_the_relays_that_its_credentials_name`.
For pages: `a_page_is_told_once_of_the_relays_that_its_token_does_not_name` (fleet), "a page goes on through a relay that an edge has told it of…" (`joining.test.mjs`), and the case `pages/replaced-hosts.mjs`.
