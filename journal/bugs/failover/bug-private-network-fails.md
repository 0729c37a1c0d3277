# When a site's private network failed, its calls went silent and its mail was cut off

Status: mended

**How it showed.** In a site of six, up to half of the parties heard nothing for the whole fault, and most new calls were refused. In a site of three, acknowledged messages could not be collected.
The relays' public addresses worked throughout.

**Cause.** Siblings had one address for each other.

**Fix.** A trunk that is silent for 60 ms at a sibling's private address tries the public one, and they take turns until one answers (`trunk/endpoint/public_way.rs`). Hellos take turns too.
The private address is tried again after 2 s, and then less often, down to once a minute.

**What it cost.** A sibling's stall of about 100 ms sends its traffic the public way for 2 s, which may be billed. While the private network is down, each new try of it silences one trunk for about 100 ms.

**Test.** `siblings_use_their_public_addresses_for_as_long_as_their_private_network_is_down` in `relay/tests/stories/partial_failures.rs`.
