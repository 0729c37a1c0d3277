# A room collects the mail of its calls that are over

Code: `clients/js/src/room-mail.js` and `unsettled.js`.

**The problem.** A call's mail opens only with that call's credential, and the manual has the backend drop a credential as soon as either person leaves.
A tester lost an acknowledged message by one reload. Random histories of 0.3.0 then lost some in 28 seeds of 30. Backends and pages that follow 0.3.0's manual had to stay as they are.

## Who keeps the credential

| option | against it |
|---|---|
| The backend keeps an entry until both parties report that they are settled | Every backend must change |
| **The package stores it, until the call has ended settled** | A credential is on the device's disk, for up to two days beyond its expiry |

By default it is in `localStorage`, though a call's state is in `sessionStorage`. Otherwise a tab that is closed takes its mail with it.
Other users may share that storage, so a room takes only the entries whose token names its own user.

The first version kept one list under one key. It passed all 30 histories, and failed the tester's case in Chromium: three tabs wrote the list at once, and one entry was lost.
Each entry now has a key of its own. The histories share no storage between people, so a story covers that.

## Whose room it is

An empty list names nobody. At first a room then took every entry that had run with its storage. A tester signed in as the next user of the browser, and was handed the last one's message.

| option | against it |
|---|---|
| Collect nothing until a list has an entry | In a room of two, the list after the other's leaving is always empty |
| An option `user` alone | Pages of 0.3.0 do not give it |
| **That option, or else the user of this tab's last room, if it was cut short under a minute ago** | Another user who takes over that very tab within the minute looks like a reload |

## What the room does with a call that its list lacks

| option | what goes wrong |
|---|---|
| Join it and hang up | It ends a live call if the app's first list is empty, or the call runs in another tab or on another device |
| **Join it as an expired token does** | That load only reads, until the mailbox shows that it harms nobody: this storage wrote the last record, this device did and a party has hung up, or mail has waited for 63 s |

Such a load says goodbye only if a room has seen the call removed, or no list has had it for a minute. It tries again after 1 s, 2 s and so on up to a minute, for as long as the room is open.
Its socket has `collects=1` in its URL, so that a relay does not give it the place of a page in the call. A relay of 0.3.0 ignores that, and the page in the call then dials again.

At first any hang-up let it take over. A tester's idle laptop then replaced the user's live phone in one call, and the phone took that for a later tab, and left the whole room.

A lost call that is still listed gets no goodbye. The other person would be told `peer-hung-up`, which is untrue.

## How the app gets the message

A page of 0.3.0 listens only to the calls of `call` events, and removes a person's picture at `left`. A second pair of those events for a person who has entered again would remove the live picture.
So the message goes to the listeners of that person's current call. Only if there is none does the old call get its own `call` and `left`, and only when it has a message.

## A receiver who never had the credential

If Cy enters, writes and leaves while Ada is offline, Ada's page never learns of that call. No package can collect it.
The same holds for a phone that has no storage, and is killed. So in a room the mailbox's word acknowledges a message only once a note of the receiver has come, without the flag `isForgetful`.
Until then only a receipt does, as with a store that does not vouch. The cost is that flag, and that `acked` comes later for such a receiver while it is away.
At first a record of the receiver in the mailbox was enough, and a tester lost a message with a phone that had no storage.

## What is left

A new tab with an empty list and no `user` collects nothing until a list has an entry. It does not say that it is settled. A user who comes back on another device has none of the credentials.
