# A sidecar whose folder fails crosses calls, or loses them

Status: mended

A server with one port goes on sending to a lost party's port until its ICE fails, for up to 30 s. If a new party gets that port, the sidecar passes those packets into its call, where SRTP rejects them.

| fault | what it did | now |
|---|---|---|
| a party's file is damaged | Its ports were free at once. With 40 ports to choose from, 2 of 8 new calls got all of another's audio | the ports in the file's name go into quarantine |
| the disk is full | A failed write removed the party's old file, and was never tried again. So a restart lost the call, even long after there was room | the old file stays unless the party was removed, and the write is tried each second |
| the folder is lost, or the port goes to another sidecar of the host | No old port was known. With Linux's 28,000 ports and 800 old parties, about 3% of the new ones of those 30 s got one | the kernel remembers the ports, or the sidecar waits |

**Without a folder.** Both calls' packets come from one address to one port, so nothing in them says whose they are. The port must not be reused, and that needs a memory which lasts as long as the server does.

- **A server on this host** can't outlive the kernel. Each party holds a TCP connection from its port's number to itself (`sidecar-daemon/src/claim.rs`). However the process ends, that stays in TIME-WAIT for 60 s, and no sidecar gives a new party a number that it can't claim.
- **A server elsewhere,** as in another container, can outlive that too. So a sidecar whose folder lacks the file `parties/complete` hears no such server for 35 s, except in calls that it has restored. That is TCP's quiet time. It then writes the file, and removes it while a party is unsaved.

| other option | why not |
|---|---|
| Always wait 35 s with a new folder | every first start would refuse calls, though nearly all servers are on the same host |
| Listen to a port before it is used, or bar the SSRCs that come before the handshake | a muted call shows nothing |
| A random address in 127/8 for each start | only for loopback and IPv4, and several stacks use no loopback address |
| A second copy in `/dev/shm` | a container loses that with the folder, and other users' sidecars could not share it |

**Cost.** A third open file for each party. The first start beside a remote server connects no call for 35 s, and `why` says so.

**Limits.** A server that ignores consent (RFC 7675), and sends on for over 60 s after its checks have stopped, outlasts both. So does a remote one if the folder is replaced by an older copy, and the kernel is new too.

**Tests.** `stock/sidecar.py damaged-files`, `full-disk` and `lost-folder`, those in `folder.rs` and `claim.rs`, and `after_a_start_with_a_new_folder_a_server_on_another_host_gets_no_new_call_for_35_s`.
