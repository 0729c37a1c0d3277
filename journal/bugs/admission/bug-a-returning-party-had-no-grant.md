# A WebRTC party that came back to its call was admitted to a full link

Status: partly mended

**Found by** a tester.

**How it showed.** A caller left for over 20 s while the other party stayed, and new calls filled the link. It came back with its credential, was admitted, and then lost its video.

**Cause.** `CallLeg::seek_admission` took the other leg's admission for a grant, however long ago this direction had been released.

**Fix.** An edge whose WebRTC party has had nothing from the other for 20 s says so in its leg state. The returning party's edge then asks for its own direction as a new call does, and refuses it if that does not fit.

**Cost.** A page or stock client that is offline for over 20 s can be refused on a full link, where it used to come back and lose its video.

**Not covered.** An edge of an earlier version does neither. Nor does one that has had the staying party for under 20 s (`known_issue_it_gets_none_if_the_other_party_has_just_changed_edge`).

**Tests.** `a_party_that_comes_back_after_its_reservation_has_ended_needs_a_grant` (relay), and `stock/returns.py returns` among [the findings' cases](../../../tests/outside/findings/README.md).
