# A superseded process leaves its successor deaf for 2.3 s

Status: open

**Found by** a tester.

**How it showed.** A party joined again while its earlier process still ran. With no fault, the later one heard nothing for 2.3 s, in 5 of 32 calls. At `857a11e` it was 12.

**Cause.** Not traced. The earlier process loses its port, fails over to another edge, and then ends. The far edge probably goes on sending there, until a timer runs out.

**Fix.** None has been tried.

**Tests.** Expected to fail: `endings/twin.py twin`.
