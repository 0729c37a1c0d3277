# `deny` vouched for a relay that an earlier command had overruled

Status: mended

**Found by** a tester.

**How it showed.** After one `--serial`, a plain `deny` said that the relay which it had not reached starts no calls. That relay admitted the user.

**Cause.** By its own directory that relay was still half of the voters. The words depended only on whether this command had `--serial`.

**Fix.** A command vouches only for voters. Of any other relay that it did not reach, it says that the change is not in force there.

**Tests.** `no_later_command_vouches_for_a_relay_that_was_overruled` (fleet).
