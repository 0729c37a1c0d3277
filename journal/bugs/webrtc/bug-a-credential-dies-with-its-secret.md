# A WebRTC credential that is yet to be used dies with its fleet secret

Status: no fix is possible

**How it showed.** The runbook removed the old secret a minute into its rotation. A credential that had been minted just before, and was good for an hour, no longer connected.

**Cause.** Its password is derived from that secret, and no relay has seen it yet.

**Why no fix is possible.** A secret is removed so that a thief can't use it. Without it a relay can't sign its answer to a check. With it, the thief can pass for any party whose ufrag it has seen, and ufrags are sent in the clear. Where they need not be [signed](../security/bug-a-thiefs-calls-outlive-its-removal.md), it can also mint its own.

**What was done.** The runbook now keeps the old secret until its credentials have expired, unless it was stolen. [Admitted calls outlive it](../directory/bug-rotating-keys-and-restarting-ended-calls.md) in either case.

**Test.** `known_issue_a_webrtc_credential_is_void_once_its_fleet_secret_is_removed`, in the relay's stories.
