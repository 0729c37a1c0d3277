# A WebRTC credential that is yet to be used dies with its fleet secret

Status: no fix is possible

**How it showed.** The runbook removed the old secret a minute into its rotation. A credential that had been minted just before, and was good for an hour, no longer connected.

**Cause.** Its password is derived from that secret, and no relay has seen it yet.

**Why no fix is possible.** A secret is removed so that a thief can't use it. The thief can make the same bytes as the backend made, with any expiry, so a relay that honours one honours the other.

**What was done.** The runbook now keeps the old secret until its credentials have expired, unless it was stolen. [Admitted calls outlive it](bug-rotating-keys-and-restarting-ended-calls.md) in either case.

**Test.** `known_issue_a_webrtc_credential_is_void_once_its_fleet_secret_is_removed`, in the relay's stories.
