# Rotating keys, and then restarting relays, ended calls

Status: mended

**How it showed.** After the runbook's rotation of the fleet secret, a rolling restart silenced every WebRTC call. After an issuer was removed, it silenced every call that had that issuer's tokens.
After the publisher's key was changed, `join --replace` wrote a configuration that trusted only the old one, with the old admin token.

**Cause.** Only a live session remembered a password, or that a token had been good. A host's folder was handed out as it was first written.

**Fix.** A relay that can't verify a party asks that party's other edges. They vouch only for the very token, or tell only the password, of a call that is admitted, so a removed key starts no call.
Questions are rate-limited. `enrol` writes every key afresh.

**What it cost.** Two signals, two ICE messages, and 17 bytes for each session. Such a party reaches a restarted relay only at its second try. The calls of a stolen key that were admitted now outlive restarts too, so deny them.

**Limits.** Some edge of the party must still be running. Nobody vouches for [a web page's token](../pages/bug-a-page-loses-its-sockets-with-its-issuer.md), or for a party that returns for its mail, so the runbook keeps an issuer for a day after its last token.
[A credential that is yet to be used](../webrtc/bug-a-credential-dies-with-its-secret.md) can't be saved.

**Tests.** `relay/tests/stories/rotation.rs`, and `a_host_that_replaces_another_is_given_no_key_that_has_since_been_changed` in `cli/tests/fleet/joining.rs`.
