# One token stopped a mailbox for everybody

Status: mended

**How it showed.** One page put 26,000 fragments a second by reconnecting, and no other call's put was answered in 5 s. One token shown at 36 relays gave the store 3,596 puts a second.

**Cause.** Each new socket or edge had a fresh allowance, and the store proxy limited only fetches.

**Fix.** Each proxy takes 384 kbit/s of a leg's puts, and at most 240 a second, after a burst of four seconds of that. The rest are dropped and counted in `policed`. A new socket has to earn its burst.

**Cost.** A page's first messages on a socket are read at 768 kbit/s, so an offer of 10 kB takes about 0.15 s.

**Test.** `one_token_shown_at_every_relay_gets_one_allowance_of_puts`, in `crates/core/relay/tests/stories/abuse.rs`, and `connecting_again_wins_a_page_no_burst`, in `crates/runtime/cli/tests/fleet/pages.rs`.
