# Legs on a late backup missed their link's return

Status: mended

**Found by** the pinned world `late-on-a-long-backup`, when changes to goodbyes and admission shifted its timing. It had long broken promise 1 on most seeds, and its own came and went.

**How it showed.** A link was cut for 0.67 s, and the backup was too slow to carry anything. The link worked again at 5.92 s, and a call lost packets until 6.08 s, for a gap of 1,005 ms.

**Cause.** Only a change for the worse woke a leg. A late one looked for another path four times a second.

**Fix.** A link that begins to work wakes the legs that are late.

| | before | after |
|---|---|---|
| seeds of that world that break promise 1, of its own and 1 to 24 | 16 | 7 |
| the longest gap while a path works, in a plain world: library, WebRTC | 101, 221 ms | 31, 58 ms |

Six of the seven are calls between the two sites whose direct link takes 457 ms there and back. They were not traced.

**Test.** `audio_on_a_late_backup_returns_as_soon_as_its_link_does`.
