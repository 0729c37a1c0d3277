# One credential disturbed others' calls over TCP

Status: mended

**How it showed.** One ICE check, repeated on 1,500 connections a second, gave an admitted call over TCP gaps of 0.8 s.

**Cause.** Any answer to a check made a connection a client, with no limit for a call. At 8,192 clients the oldest was evicted, which was the honest one.

**Fix.** A connection is a client only once its lane finds a party there of the call that it named. Until then it is read slowly, and lasts 10 s. A call that has over 16 connections loses those that its parties have left.

**Cost.** An ICE party's first echo on a new connection may wait up to 20 ms.

**Since 0.2.0.** The credentials of 500 calls could still fill the port, and from many addresses they displaced honest clients. Now a full port evicts only from a call with over four connections, or a source with over an eighth of all.
Otherwise it closes the new connection (`tunnel/clients.rs`). The credentials of 2,048 calls, from eight sources, can so keep new TCP clients out of one relay.

**Test.** `one_credential_holds_only_a_few_connections`, in `crates/runtime/cli/tests/fleet/tunnel.rs`.
For a full port, `no_flood_displaces_an_admitted_call_and_only_many_calls_from_many_sources_keep_a_new_one_out`, which has no real sockets.
