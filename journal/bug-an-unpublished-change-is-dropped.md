# An unpublished change is dropped in silence after a fetch

Status: open

**Found by** a tester.

**How it showed.** The fleet kept the old address, or the old rate, and nothing said so.

**Cause.** `Merge::run` finds the old relay by the unpublished line's key. `spelled_out` uses only the options of this run.

**Still to try.** This is untried. For a `Step::Addition`, match no relay of another name. Apply a word whose `was` is set, though the line is silent.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py address-move` and `fleet/amendments.py option-dropped`.
