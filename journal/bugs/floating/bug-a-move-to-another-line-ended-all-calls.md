# Moving an address to another relay's line can end all its calls

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "Removing a relay or an address ends the calls at that address. To keep them, first move the address to another relay's line, and publish" (floating-addresses.md).

**Trigger.** That procedure, in a site of five or more, when neither the holder nor its heir is among the address's new three relays. That is usual in a large site. The new relay must get the directory a little before the holder: 25 to 45 ms was enough with a hook.

**Seen.** With no fault at all: with a hook, in 2 of 23 such moves in a site of six, and twice in a random run in a site of five. On a segment, in 1 of 44. The log says `took a floating address ... clients=0`. Every call there is silent for good, and Refresh gets 437.
`hosts_changes.py move-late` holds the directory up by 0.5 s at the holder: 3 runs of 3. A move to the next relay, with the same delay, kept every call.

**Cause.** `Address::is_surely_vacant` (`floating/src/address.rs`) asks only the relays of the new list. None has records, so the new relay claims after 40 ms. Relays do not answer the inquiry by ARP, and with a hook there is none.
The holder can't take the address back: `is_unchallenged` needs the word of its heir, which has dropped the address and is silent, and `review_heir` runs only under a lease. After 2 s it steps down with the only copy.

**Fix.** The cause was as reported. A relay to which an address is new also asks the relays that the last directory had for it, so it hears the holder, and the address is not "surely vacant".
An heir that is no longer listed keeps its copy as the last choice, until a listed one has been filled. See [the decision](../../decisions/clients/no-relay-drops-the-only-copy.md).

A relay that starts on the new directory knows no former relays. If it then begins an empty term, that gives way to the holder's once the two hear each other.

Our first story drew the directory's delays at random, and passed with the fix taken out. It now holds the directory up at the holder alone.

**Tests.** `an_address_moves_to_a_far_line_though_its_holder_gets_the_directory_late` in `core/floating/tests/histories/records.rs`, which fails without the fix. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/hosts_changes.py move-late`.
