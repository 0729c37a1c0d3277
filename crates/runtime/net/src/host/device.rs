//! What the kernel says of a network device.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use libc::__c_anonymous_ifr_ifru as Request;
use socket2::{Domain, Type};

use crate::checked;

/// The requests for whether a device computes checksums, and for its numbers of queues, from `linux/ethtool.h`.
const ETHTOOL_GTXCSUM: u32 = 0x16;
const ETHTOOL_GCHANNELS: u32 = 0x3c;

pub type Mac = [u8; 6];

#[derive(Clone, Debug)]
pub struct Device {
    name: String,
    pub index: u32,
    pub receive_queues: usize,
    /// No more than it has for receiving.
    send_queues: usize,
}

impl Device {
    pub fn find(name: &str) -> io::Result<Self> {
        let index = nix::net::if_::if_nametoindex(name)?;
        // The name may be an alternative one, under which its addresses are not listed.
        let name = nix::net::if_::if_indextoname(index)?.to_string_lossy().into();
        let device = Self { name, index, receive_queues: 1, send_queues: 1 };
        device.mac()?;
        // A driver that does not answer has one queue.
        let mut channels = [ETHTOOL_GCHANNELS, 0, 0, 0, 0, 0, 0, 0, 0];
        ask(&device.name, libc::SIOCETHTOOL, Request { ifru_data: channels.as_mut_ptr().cast() }).ok();
        let [.., receive, send, _, both] = channels.map(|count| count as usize);
        Ok(Self {
            receive_queues: (receive + both).max(1),
            send_queues: (send.min(receive) + both).max(1),
            ..device
        })
    }

    /// The one that has this `address`.
    pub fn with_address(address: IpAddr) -> io::Result<Self> {
        let has_it = |it: &nix::ifaddrs::InterfaceAddress| {
            let v4 = it.address.and_then(|it| Some(it.as_sockaddr_in()?.ip().into()));
            v4.or_else(|| Some(it.address?.as_sockaddr_in6()?.ip().into())) == Some(address)
        };
        let missing =
            || io::Error::new(io::ErrorKind::NotFound, format!("no device has the address {address}"));
        Self::find(&nix::ifaddrs::getifaddrs()?.find(has_it).ok_or_else(missing)?.interface_name)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The queue on which a lane sends.
    pub fn sending_queue(&self, lane: usize) -> usize {
        lane % self.send_queues
    }

    pub fn mac(&self) -> io::Result<Mac> {
        // SAFETY: this request fills that field.
        let address = unsafe { ask(&self.name, libc::SIOCGIFHWADDR, Request { ifru_mtu: 0 })?.ifru_hwaddr };
        match address.sa_family {
            libc::ARPHRD_ETHER => Ok(std::array::from_fn(|at| address.sa_data[at] as u8)),
            _ => Err(io::Error::other("it is not an Ethernet device")),
        }
    }

    pub fn mtu(&self) -> io::Result<usize> {
        // SAFETY: this request fills that field.
        Ok(unsafe { ask(&self.name, libc::SIOCGIFMTU, Request { ifru_mtu: 0 })?.ifru_mtu } as usize)
    }

    /// The addresses at which a socket that is bound to `listen` receives on this device, but for link-local IPv6 ones.
    pub fn addresses(&self, listen: IpAddr) -> io::Result<Vec<IpAddr>> {
        let own = nix::ifaddrs::getifaddrs()?.filter(|it| it.interface_name == self.name).filter_map(|it| {
            let address = it.address?;
            let v6 = address.as_sockaddr_in6().map(|it| it.ip().into()).filter(|_| listen.is_ipv6());
            v6.or(address.as_sockaddr_in().map(|it| it.ip().into()))
        });
        let mut all: Vec<IpAddr> =
            if listen.is_unspecified() { own.collect() } else { vec![listen.to_canonical()] };
        all.retain(|ip| !ip.is_loopback() && !matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local()));
        Ok(all)
    }
}

/// The indexes of the devices that leave the checksums of what they send to the kernel.
pub fn without_checksum_offload() -> io::Result<Vec<u32>> {
    let lacks_it = |name: &str| {
        let mut value = [ETHTOOL_GTXCSUM, 0];
        // Only a device that has just gone gives no answer.
        ask(name, libc::SIOCETHTOOL, Request { ifru_data: value.as_mut_ptr().cast() }).is_ok()
            && value[1] == 0
    };
    let all = nix::net::if_::if_nameindex()?;
    Ok(all.iter().filter(|it| lacks_it(&it.name().to_string_lossy())).map(|it| it.index()).collect())
}

fn ask(device: &str, command: libc::c_ulong, data: Request) -> io::Result<Request> {
    let socket = socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    let mut request = libc::ifreq { ifr_name: [0; _], ifr_ifru: data };
    request.ifr_name.iter_mut().zip(device.bytes()).for_each(|(to, byte)| *to = byte as _);
    // SAFETY: the kernel writes to the request, or to the array that our caller has pointed it at.
    checked(unsafe { libc::ioctl(socket.as_raw_fd(), command as _, &raw mut request) })?;
    Ok(request.ifr_ifru)
}
