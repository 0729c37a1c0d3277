# A full cell may never expire its mail

Status: open

**How it showed.** By reading only. It has not been reproduced, and has no test.

**Cause.** A store forgets how far its countdowns have come whenever its node has no leader, and a full cell saves no checkpoint of them. If elections come more often than mail expires, the cell stays full. No mail is lost.

**Fix.** Not tried: pause the countdowns instead of clearing them.
