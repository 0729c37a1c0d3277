# A test lost the port that it had picked

Status: mended

**Found by** a tester, in one run of `scripts/test` in two.

**How it showed.** `a_party_that_restarts_without_state_rejoins_its_call` failed with "cannot listen on 127.0.0.1:48456 (Address already in use)".

**Cause.** The test bound port 0, closed the socket, and gave the number to `meshline connect`. Meanwhile the kernel could give it to any socket, such as that program's own. Four more tests and the findings' rig did the same.

**Fix.** `ports::reserve` gives a port below the kernel's range for port 0. It claims the number with an abstract Unix socket, which belongs to the network namespace as the port does, and goes with the process.

**Tests.** Those that use it. No test forces the race.
