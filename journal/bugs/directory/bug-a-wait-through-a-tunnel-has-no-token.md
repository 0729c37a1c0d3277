# `publish --wait --to TUNNEL` fails in a fleet with `--open-admin`

Status: mended

**Found by** a tester.

**How it showed.** The listed admin URLs were out of reach. Every voter confirmed the directory, and the command then said that it was in force at none, and exited with 1.

**Cause.** The tunnel is asked for its status without a token, since its relay is not known, and it would not replace a listed URL.

**Fix.** None has been tried. The wait could use the URLs by which the votes came. It works if the tunnels are the `admin` URLs in the operator's file.

**Tests.** Expected to fail: the case `undoing.py wait-tunnel-token`.

**Since `61ee3f41`.** [The wait goes by votes](../../decisions/operations/an-old-folder-is-not-trusted.md#tokens) where it can read no status. The case passes, as does `a_wait_through_a_tunnel_goes_by_the_votes`.
