//! Has the kernel give each client on UDP to the worker that [`turn::worker_of`] names, and not to one by the host's own hash.

use std::io;

use net::Socket;
use nix::libc::{
    BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_IND, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX, BPF_MISC,
    BPF_MOD, BPF_MSH, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_NET_OFF, sock_filter,
    sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt};

/// Steers the group of sockets that `listener` belongs to. They must be bound in the order of their `workers`.
pub(super) fn steer(listener: &Socket, workers: u8) -> io::Result<()> {
    let op = |code: u32, k: u32| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let load = |code: u32, offset: i32| op(code, (SKF_NET_OFF + offset).cast_unsigned());
    let mut program = [
        load(BPF_LD | BPF_B | BPF_ABS, 0),
        op(BPF_ALU | BPF_RSH, 4),
        sock_filter { jt: 5, ..op(BPF_JMP | BPF_JEQ, 6) },
        // IPv4: the port, which follows any options, and the address.
        load(BPF_LDX | BPF_B | BPF_MSH, 0),
        load(BPF_LD | BPF_H | BPF_IND, 0),
        op(BPF_MISC | BPF_TAX, 0),
        load(BPF_LD | BPF_W | BPF_ABS, 12),
        op(BPF_JMP | BPF_JA, 3),
        // IPv6: the port, and the end of the address.
        load(BPF_LD | BPF_H | BPF_ABS, 40),
        op(BPF_MISC | BPF_TAX, 0),
        load(BPF_LD | BPF_W | BPF_ABS, 20),
        op(BPF_ALU | BPF_XOR | BPF_X, 0),
        op(BPF_ALU | BPF_MUL, turn::WORKER_HASH),
        op(BPF_ALU | BPF_RSH, 16),
        op(BPF_ALU | BPF_MOD, workers.into()),
        op(BPF_RET | BPF_A, 0),
    ];
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(listener, sockopt::AttachReusePortCbpf, &program)?)
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, UdpSocket};

    use super::*;

    #[test]
    fn each_client_reaches_the_worker_that_its_address_names() {
        let mut listeners = vec![Socket::bind_shared("[::]:0".parse().unwrap()).unwrap()];
        let address = listeners[0].local_addr().unwrap();
        listeners.extend([(); 2].map(|()| Socket::bind_shared(address).unwrap()));
        listeners.iter().for_each(|it| steer(it, 3).unwrap());
        let clients = ["127.0.0.1:0", "127.3.2.1:0", "[::1]:0"].repeat(20);
        let clients: Vec<_> = clients.into_iter().map(|it| UdpSocket::bind(it).unwrap()).collect();
        for client in &clients {
            let server = SocketAddr::new(client.local_addr().unwrap().ip(), address.port());
            client.send_to(b"hello", server).unwrap();
        }
        let (mut inbox, mut heard) = (net::Inbox::default(), 0);
        while heard < clients.len() {
            for (worker, listener) in (0..).zip(&listeners) {
                listener.receive(&mut inbox);
                heard +=
                    inbox.datagrams().map(|(from, _)| assert_eq!(turn::worker_of(from, 3), worker)).count();
            }
        }
    }
}
