# The dashboard shows a lossy link as healthy

Status: open.

**Found by** a tester of the dashboard, in a browser.

**How it showed.** In a lab, links that no call used lost 10% of their packets. From 3 s after that began, 10 of 36 looks at a link showed it as up, with at most 2% loss. At 40% none did.

**Cause.** Not traced. An idle link has few samples, and the dashboard shows its estimate as it does that of a busy one.

**A possible fix.** Say so when there are too few samples.

**Test.** Among the findings' cases: `screens/lab.mjs idle-loss`. It depends on which probes are lost.
