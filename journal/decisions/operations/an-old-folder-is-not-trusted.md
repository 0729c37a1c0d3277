# An operator's old folder is not trusted

Code: `daemon/publish/rotation.rs`, `daemon/fleet/list_serial.rs`, `daemon/admin/console.rs`.

**The problem.** A colleague's copy of `fleet/`, or a backup, could do three kinds of harm. It [gave a new host rotated secrets](../../bugs/directory/bug-a-join-gave-out-rotated-secrets.md),
[sent a token to a host that a relay had left](../../bugs/directory/bug-an-old-folder-asks-a-moved-relay-at-its-old-address.md), and [drafted the undoing of confirmed changes](../../bugs/directory/bug-a-join-undid-confirmed-changes.md).
In each, a local file was believed although the fleet knew better. The options below were weighed, and only the last of each table was built.

## Secrets

The directory should list them. But they are rotated on the relays, by hand, so who says which are the present ones?

| option | fault |
|---|---|
| ask 32 voters for their status at each join, as before | needs tokens and open ports, believes any fleet that answers, and waits for the silent |
| `publish` takes a secret that it has never seen for the new one | a backup from before the first record passes for a rotation, and brings the stolen secret back |
| a flag that says "I have rotated" | whoever follows the old runbook is not protected at all |
| **each vote has the relay's fingerprints, and each command records what most voters have** | |

Votes are collected anyway, pass through one tunnel, and come only from relays that trust this publisher. `join` is checked against them as they are now.
`meshline fleet` works offline, so it checks the record in its file, and `publish` checks the folder of each relay that it adds. So a folder with a former secret may be written, but its relay is never listed.
(Later `meshline fleet` began to ask the voters too, so that happens only if none answers.)

Relays have no admin secret, only tokens that are derived from it. So a command tries its own folder's against their fingerprints, and records that one, or that it is wrong.

The price: after a rotation, `meshline fleet` refuses the *new* secret until some command has been published. And a weak TURN secret can be guessed offline from the directory, as it can from any TURN credential.
Nothing is recorded while most voters run `61ee3f41`, so during an upgrade nothing is checked.

## The list of hosts

An old copy is the very file that an operator makes to remove a relay, unless it says what it was made from.

| option | fault |
|---|---|
| the directory's serial in its first line | a copy from before an edit and one from after it name the same serial |
| a counter, and refuse any but the latest | an editor's buffer is stale after every run, and so is the undoing of a draft |
| **a counter, and refuse one from before the last change that was confirmed** | |

A list with no serial is still accepted, since programs write lists afresh. The price is a first line that scripts did not expect: ten tests and five of our own rigs counted the list's lines.

## Tokens

Going by the published URLs was tried earlier, and sent the tokens to a thief of the publisher's key. Going by the file's sends them to a host's next owner. So if the two differ, **neither** gets one.
A command first asks up to 128 relays for their serial, by `HEAD` and without a token. That adds a second if one is silent.
A URL that the operator has edited in is taken for a tunnel, and is kept while the relay keeps its address.

`--wait` needs no token at all: where it can read no status it asks for votes, by the ways that they came. That also mends [the wait through a tunnel](../../bugs/directory/bug-a-wait-through-a-tunnel-has-no-token.md).

**What is left.** If no relay that the folder knows still answers, nothing can show that it is old. And in a file with edits, a URL by name that changes while the relay's address stays passes for a tunnel.
