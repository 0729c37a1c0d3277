# Draining a cell's only proxy paged for a mailbox that worked

Status: mended

**Found by** a tester, with a real Prometheus.

**How it showed.** `MeshlineMailboxUnreachable` fired after `meshline drain`, while messages were acknowledged.

**Cause.** The metric needed the relay to be ready. A drained one is not, and still serves its mailbox.

**Fix.** A drained relay counts too, even if it is also cut off.

**Test.** `a_drained_relay_is_still_a_proxy_and_no_room_in_a_plan_from_an_old_folder`.
