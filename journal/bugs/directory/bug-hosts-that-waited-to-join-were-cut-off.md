# Hosts that waited to join were cut off

Status: mended

**Found by** a tester.

**How it showed.** A tester had 200 hosts join at once. A third failed, and were listed all the same.

**Cause.** `enrol` had the admin port's limit of 128 connections, and closed the oldest.

**Fix.** Its limit is three quarters of the descriptors that it can get, up to 12,288.

**Tests.** In `cli/tests/fleet/procedures.rs`: `more_hosts_can_wait_to_join_than_an_admin_port_takes`.
