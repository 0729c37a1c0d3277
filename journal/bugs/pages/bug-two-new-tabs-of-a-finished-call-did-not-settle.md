# Two new tabs of a finished call kept each other from settling

Status: mended

**Found by** a tester.

**How it showed.** With one file, both parties opened a settled call in new tabs at the same time. Both waited for 25 s, and ended unsettled. Nothing was lost.

**Cause.** Each waited for a receipt for its goodbye, or for the other page to go. A load that finds its party's hang-up on record gives no receipt.

**Fix.** If both hang-ups are on record, such a load has no message left, and it has had the other's goodbye, it is enough that its own has arrived.
A receipt for the goodbye would not do: it would acknowledge the messages before it, which such a load drops.

**The second fix.** A tester found the same with two reloads, which have no goodbye left to send. A storage that had settled now does so again as soon as both hang-ups are on record, if it has nothing pending.

**Cost.** None. A new tab that is alone still waits 20 s for the other page.

**Tests.** "new tabs of both parties that open a finished call…" and "reloads of both pages of a settled call…" in `clients/js/test/truth.test.mjs`, and `endings/page_reloads.py both pages` and `endings/both_reload.py pages` among [the findings' cases](../../../tests/outside/findings/README.md).
