# An editor's old buffer undid a colleague's denial

Status: mended

**Found by** a tester.

**How it showed.** A tester's `deny` was not confirmed, and a colleague's same `deny` was. The tester then saved an older buffer and published, and the user was admitted.

**Cause.** A note beside the file said that this version had come from it, by its head alone. The buffer had that head, and not the denial.

**Fix.** An amendment is noted in the file itself, in the same write, so a buffer that lacks one lacks the other.

**Tests.** In `cli/tests/fleet/amending.rs`: `an_old_buffer_undoes_no_denial_that_a_colleague_has_confirmed`.
