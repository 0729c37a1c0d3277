//! Runs of datagrams from a host that does NAT, over a veth whose checksum offload is turned off while a socket is in use.

use std::fs::File;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;
use std::time::Duration;

use meshline_net::{Inbox, Sender, Socket, Waiter, since_boot};
use nix::sched::{CloneFlags, setns, unshare};

const PATIENCE: Duration = Duration::from_secs(20);

fn shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

fn new_namespace() -> Option<File> {
    unshare(CloneFlags::CLONE_NEWNET).ok()?;
    File::open("/proc/thread-self/ns/net").ok()
}

/// What `ethtool -K near tx off` does.
fn turn_offload_off() {
    let (socket, mut value) = (UdpSocket::bind("0.0.0.0:0").unwrap(), [0x17_u32, 0]);
    let data = libc::__c_anonymous_ifr_ifru { ifru_data: value.as_mut_ptr().cast() };
    let mut request = libc::ifreq { ifr_name: [0; _], ifr_ifru: data };
    request.ifr_name.iter_mut().zip(b"near").for_each(|(to, &byte)| *to = byte as _);
    // SAFETY: the kernel reads the request and `value`, which outlive the call.
    assert_eq!(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) }, 0);
}

/// Sends three datagrams at once. Returns how many came, and in how many buffers: a run that stays whole fills one.
fn carry(from: &Socket, to: &Socket, patience: Duration) -> (usize, usize) {
    let address: SocketAddr = to.local_addr().unwrap();
    assert_eq!(Sender::default().send(from, [(address, &[7; 100][..]); 3]), 0);
    let (mut inbox, limit, mut datagrams, mut buffers) = (Inbox::default(), since_boot() + patience, 0, 0);
    while datagrams < 3 && since_boot() < limit {
        Waiter::new([to.as_fd()]).wait(patience);
        buffers += to.receive(&mut inbox);
        datagrams += inbox.datagrams().count();
    }
    (datagrams, buffers)
}

#[test]
fn datagrams_go_singly_only_by_a_device_that_computes_no_checksums() {
    let Some((far, near)) = new_namespace().zip(new_namespace()) else {
        return skip::for_lack_of("network namespaces");
    };
    shell(&format!(
        "ip link set lo up
         ip link add near type veth peer name far netns /proc/{0}/fd/{1}
         ip link add other type veth peer name far-other netns /proc/{0}/fd/{1}
         ip address add 198.18.0.1/24 dev near; ip address add 198.18.0.77/24 dev near; ip link set near up
         ip address add 198.18.1.1/24 dev other; ip link set other up
         nft 'table ip n {{ chain o {{ type nat hook postrouting priority 100; oifname near snat to 198.18.0.77; }}; }}'",
        std::process::id(),
        far.as_raw_fd()
    ));
    let bind = |address: &str| Socket::bind(address.parse().unwrap()).unwrap();
    let from = bind("0.0.0.0:0");
    setns(&far, CloneFlags::CLONE_NEWNET).unwrap();
    shell(
        "ip address add 198.18.0.2/24 dev far; ip link set far up
         ip address add 198.18.1.2/24 dev far-other; ip link set far-other up",
    );
    let (to, other) = (bind("198.18.0.2:0"), bind("198.18.1.2:0"));
    setns(&near, CloneFlags::CLONE_NEWNET).unwrap();
    assert_eq!(carry(&from, &to, PATIENCE).0, 3);

    turn_offload_off();
    let limit = since_boot() + PATIENCE;
    while carry(&from, &to, Duration::from_millis(200)).0 < 3 {
        assert!(since_boot() < limit, "runs are still lost");
    }
    assert_eq!(carry(&from, &other, PATIENCE), (3, 1), "the other device still takes runs");
}
