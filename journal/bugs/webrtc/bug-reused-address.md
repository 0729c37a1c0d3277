# A reused address got another call's packets

Status: no fix is possible for what is left. For the first 0.7 s no fix is possible.

**How it showed.** A WebRTC party closed its tab, and a second later a party of another call had its address and port, as behind a busy NAT.
The newcomer got 951 packets of the first call. SRTP rejected them.

**Cause.** An address kept its consent for as long as its session lasted: 20 s after the party was last heard.

**Fix** (`ice/src/path.rs`). An address that is sent media, and has been silent for 200 ms, is challenged every 50 ms. It is in doubt once eight of those
go unanswered, or when a valid check of another call comes from it. Such an address gets no media unless its party has proved itself there in the last 500 ms:
by a check, or by a packet of a stream that it has sent before. An echo is no proof, since the newcomer answers challenges too.

Once a relay served the newcomer, the old party's session there could still bid, and so draw the newcomer from its edge: it lost every second packet for 0.4 s. An address that has been given up now gets no bid.

**What it cost.** A party whose uplink is dead for over 0.7 s hears nothing either, until its next packet gets through. A muted party answers up to five challenges a second.
Whoever can forge a party's source address can interrupt its media, if that party sends nothing for 500 ms.

**What is left.** An edge can't tell a party that has left from one whose packets are delayed. So media goes on for up to 0.7 s and a round trip, and an address
that is reused sooner gets it. That lasts until the newcomer checks that relay, or for 20 s if it never does. The same holds for [a party that sends no checks](bug-a-party-without-checks-was-dropped.md). The newcomer answers challenges, so until then the edge sees just what it would of a muted party, whose checks can be 12 s apart. If it stopped at once, every hiccup of a last mile would be a gap.

No shorter time would keep the promise either. A packet that has left the edge can't be called back, and the address may change hands while it is on its way. Only the NAT can prevent that, by resting a port, as RFC 4787 (REQ-5) has it do for two minutes.

A successor that was asked to take over the silent party [still sent there](bug-a-successor-took-an-echo-for-the-party.md), which is mended. A newcomer that sends without a check, before the address is in doubt, can [still pass for the party](../security/bug-any-stream-proves-a-party.md).

**Tests** (relay stories). `media_stops_going_to_an_address_that_has_fallen_silent_until_the_party_is_back`, `media_stops_going_to_an_address_that_another_call_has_taken`, `no_relay_that_serves_a_newcomer_draws_it_away_for_the_party_that_has_left`,
and `echoes_alone_do_not_keep_media_going_to_an_address`.
`media_goes_on_for_only_a_moment_to_an_address_that_its_party_has_left` (35 packets of audio at most) and the test after it bound what is left.

**Since then,** pages and sidecars [sign their echoes](../../decisions/clients/pages-and-sidecars-sign-their-echoes.md), so a newcomer that echoes gets their call for 0.3 s. For a bare party that is 8 s, and another call's check stops media at once. The stories are in `signed_echoes.rs`.

Tests of the limit: `media_goes_on_for_only_a_moment_to_an_address_that_its_party_has_left`, `media_goes_on_for_thirteen_seconds_at_most_…`.

**Closed** as a true limit: [an address changes hands](../../decisions/testing/twelve-limits.md#an-address-changes-hands).
