# `plan --measured` went by an old folder's directory

Status: mended

**Found by** a tester, on real processes.

**How it showed.** A colleague had removed or drained two of a site's four relays. The command said that it went by the fleet's directory, and that 1,000 calls fit, where 885 did.

**Cause.** It took only the delays from the fleet, and read the relays from the file.

**Fix.** It takes both from the fleet.

**Test.** `a_drained_relay_is_still_a_proxy_and_no_room_in_a_plan_from_an_old_folder`.
