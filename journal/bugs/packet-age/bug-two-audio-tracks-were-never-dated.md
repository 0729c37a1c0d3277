# With two audio tracks, a TURN client's packets were never dated

Status: mended

**Found by** a tester.

**How it showed.** A client that ignores challenges sent two streams of Opus. After two cuts of 1.5 s, 475 packets had come late, up to 3.2 s old.

**Cause.** One stream was followed, and two that alternated replaced each other for ever.

**Fix.** [One type dates every client](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md), and follows up to 64 streams.

**Tests.** `nor_is_one_of_two_audio_tracks` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_backlog.py two-tracks`.
