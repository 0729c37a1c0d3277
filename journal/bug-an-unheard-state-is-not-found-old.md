# An old state that nobody had heard of was not found old

Status: open

**How it showed.** In the outside story `histories`, at `ecd3d45` on seed 854298, a message was delivered and acknowledged after 32 later ones. Nothing was lost or repeated. It is as old as `84367a9`.

1. A party joins with a new state file, saves a message, and is killed before the mailbox or the other party has heard of it.
2. It joins without that file, and its later messages are acknowledged.
3. It is killed, and goes back to the first file. It gets no `StaleState`, and sends the first message.

**Cause.** No record names that state as replaced, and `Succession::is_heir` takes a state that never had a stream for as new as none, even if it holds messages.

**Fix.** None has been tried. Such a state can't show that it is newer than a record from another state, so it could be taken for old there. That would also refuse some that are in fact the latest.

**Test.** `unheard_state` in [the check from outside](../tests/outside/README.md) fails every time. It is not part of `scripts/test`.
