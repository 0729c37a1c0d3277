# Hosts with several addresses, few descriptors or a proxy

## Several addresses

**The problem.** A wildcard socket sends from the address that the kernel prefers. Asked at a floating address, a relay answered from another one. It was ready, and no browser connected.

| option | why not |
|---|---|
| Bind the advertised address | `ipv6` and `private` need the wildcard |
| Always send from the advertised address | behind a NAT it is not the host's own, and a TURN client may ask at any other |
| A table with one slot for each hash of a peer | 40,000 peers would evict each other |
| **Remember the address that each peer asks** (`net/src/socket/source.rs`) | |

That adds a control message and a lookup to each datagram, which was not timed. So it is on only once the host has two addresses in a family, besides loopback, link-local and `private`. A thread looks every 2 s, since a floating address can come later.
Relayed ports bind the advertised address if they can.

**What is left.** AF_XDP sends from its route's source, and so do the spare ports and a trunk's first hello. Only the first matters to clients: with `device`, listen at the advertised address.

## Descriptors

**The problem.** Under a limit of 1,024 open files, 991 allocations left none for `/metrics`, or to save the directory.

A quota for each kind of client would have to be kept in step with five limits. But the kernel always gives the lowest free number. So a client's socket is closed if its number is among the highest 256, or the highest quarter (`net/src/files.rs`).
An allocation then gets 508. The relay warns at its start if the limit is below twice its allocations.

## A TCP proxy

**The problem.** Behind HAProxy every client had the proxy's address. They shared one limit of connections, and Firefox gave up on a mapped address of 127.0.0.1.

`proxy_protocol_from` lists the proxies, whose PROXY header names the client. To believe loopback by default would be unsafe: through a proxy that adds no header, any client could send its own.
Without the header, a connection from loopback is told the relay's own address, which Firefox accepts.

**What is left.** The proxy acknowledges what it has not delivered, so the relay can't see a stall behind it.

**Tests.** `a_wildcard_socket_can_answer_each_peer_from_the_address_that_it_asked`, `allocations_and_connections_leave_the_relay_descriptors_of_its_own`, and `only_a_listed_proxy_names_its_clients_and_each_of_those_has_its_own_limit`.
