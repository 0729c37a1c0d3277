# A minting service that started while hosts were off took them for running

Status: mended

**How it showed.** With 16 of a site's 18 hosts switched off, a running service gave none of 200 credentials without a live relay at home. A restarted one gave 116. No release had the fault.

**Cause.** A relay that had only ever been silent counted as running, since a firewall may hide it.

**Fix.** It counts as down if any other relay of its site has answered, or has refused a connection.

**Cost.** A firewall that hides only some of a site's admin ports now steers calls to the rest. A whole site that was silent from the start still looks like one behind a firewall, so it stays a home, and its parties use the neighbours in their credentials.

**Test.** `it_avoids_a_relay_that_was_silent_before_it_started`, in `crates/runtime/cli/tests/fleet/minter.rs`.
