# A WebRTC party's new credential left its leg the old user

Status: mended

**Found by** a tester, by reading.

**How it showed.** A party came again at the same edge with a credential for another user. Its record named the first user, and a denial of the second did not free the reservation of an absent party.

**Cause.** A session and its leg each have the `Pass`. A renewal copied four fields to one and two to the other, and a denial one field to one.

**Fix.** One method writes the whole `Pass` to both.

**Not done.** The leg still has a copy. A standby's session has no leg, and about a hundred of the leg's lines read the pass without the session at hand. That belongs with giving the leg proper states.

**Tests.** `the_record_of_a_webrtc_party_names_the_user_of_the_credential_that_it_now_uses`.
