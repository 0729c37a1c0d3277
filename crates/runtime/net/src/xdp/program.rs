//! The XDP program, which gives each lane the frames for its port, and the kernel all others.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, OwnedFd};

use super::bpf::{self, Assembler, Label, Operation::*, Register, Test::*, Width::*};
use crate::frame::{ETHERNET, ETHERTYPE, IPV4, IPV6, LONGEST_FRAME, UDP, Version};
use crate::host::device::Device;

// From `linux/bpf.h`: verdicts, helpers, and the fields of `xdp_md`.
const XDP_PASS: i32 = 2;
const XDP_REDIRECT: i32 = 4;
const REDIRECT_MAP: i32 = 51;
const KTIME_GET_BOOT_NS: i32 = 125;
const DATA: usize = 0;
const DATA_END: usize = 4;
const INGRESS_IFINDEX: usize = 12;
const RX_QUEUE_INDEX: usize = 16;

const RESULT: Register = Register(0);
const ARGUMENTS: [Register; 3] = [Register(1), Register(2), Register(3)];
const SCRATCH: Register = Register(4);
const CONTEXT: Register = Register(6);
const FRAME: Register = Register(7);
const FRAME_END: Register = Register(8);
const PORT: Register = Register(9);

pub struct Program {
    device: u32,
    first_port: u16,
    lanes: usize,
    /// The receiving sockets, by queue and then by lane.
    sockets: OwnedFd,
    /// Once it is attached: its link to the device, and the addresses that it takes frames for.
    attached: Option<(OwnedFd, Vec<IpAddr>)>,
}

impl Program {
    pub fn new(device: &Device, first_port: u16, lanes: usize) -> io::Result<Self> {
        let sockets = bpf::socket_map(device.receive_queues * lanes)?;
        Ok(Self { device: device.index, first_port, lanes, sockets, attached: None })
    }

    /// Directs a lane's frames on one queue to `socket`.
    pub fn direct(&self, queue: usize, lane: usize, socket: &impl AsRawFd) -> io::Result<()> {
        bpf::insert_socket(&self.sockets, (queue * self.lanes + lane) as u32, socket)
    }

    /// From now on takes the frames for these `addresses`, and no others.
    pub fn attach(&mut self, addresses: Vec<IpAddr>) -> io::Result<()> {
        if self.attached.as_ref().is_some_and(|(_, known)| *known == addresses) {
            return Ok(());
        }
        let program = self.assemble(&addresses).finish()?;
        match &mut self.attached {
            Some((link, known)) => bpf::replace(link, &program).map(|()| *known = addresses),
            None => bpf::attach(&program, self.device).map(|link| self.attached = Some((link, addresses))),
        }
    }

    fn assemble(&self, addresses: &[IpAddr]) -> Assembler {
        let mut code = Assembler::default();
        let [is_ours, pass] = [code.label(), code.label()];
        code.compute(Move, CONTEXT, ARGUMENTS[0]);
        // A bond hands its program down to its members, whose frames can't reach the bond's sockets.
        code.load(U32, SCRATCH, CONTEXT, INGRESS_IFINDEX);
        code.jump_if(SCRATCH, Unequal, self.device as i32, pass);
        code.load(U32, FRAME, CONTEXT, DATA);
        code.load(U32, FRAME_END, CONTEXT, DATA_END);
        point_into_frame(&mut code, LONGEST_FRAME);
        code.jump_if(FRAME_END, Above, SCRATCH, pass);

        for version in [IPV4, IPV6] {
            let other = code.label();
            match_udp(&mut code, version, other);
            for address in addresses.iter().filter(|&&address| Version::of(address) == version) {
                match_destination(&mut code, address, is_ours);
            }
            code.place(other);
        }
        // The kernel refuses a program with code that can't be reached.
        if !addresses.is_empty() {
            code.jump(pass);
            code.place(is_ours);
            self.redirect(&mut code, pass);
        }
        code.place(pass);
        code.compute(Move, RESULT, XDP_PASS);
        code.exit();
        code
    }

    /// Stamps the frame with the time and gives it to its lane, if there is one with a socket on this queue.
    fn redirect(&self, code: &mut Assembler, pass: Label) {
        let [map, key, otherwise] = ARGUMENTS;
        code.swap_from_network(PORT);
        code.compute(Subtract, PORT, i32::from(self.first_port));
        code.jump_if(PORT, Above, self.lanes as i32 - 1, pass);
        code.load(U32, key, CONTEXT, RX_QUEUE_INDEX);
        code.compute(Multiply, key, self.lanes as i32);
        code.compute(Add, key, PORT);
        code.load_map(map, &self.sockets);
        code.compute(Move, otherwise, XDP_PASS);
        code.call(REDIRECT_MAP);
        code.jump_if(RESULT, Unequal, XDP_REDIRECT, pass);

        // The stamp replaces the MAC addresses. Not every driver has room for metadata.
        code.call(KTIME_GET_BOOT_NS);
        code.store(U32, FRAME, 0, RESULT);
        code.compute(ShiftRight, RESULT, 32);
        code.store(U32, FRAME, 4, RESULT);
        code.compute(Move, RESULT, XDP_REDIRECT);
        code.exit();
    }
}

fn point_into_frame(code: &mut Assembler, offset: usize) {
    code.compute(Move, SCRATCH, FRAME);
    code.compute(Add, SCRATCH, offset as i32);
}

/// Loads the destination port of a whole UDP datagram with no IP options or extension headers. Any `other` frame jumps.
fn match_udp(code: &mut Assembler, version: Version, other: Label) {
    point_into_frame(code, version.headers());
    code.jump_if(SCRATCH, Above, FRAME_END, other);
    code.load(U16, SCRATCH, FRAME, ETHERTYPE);
    code.jump_if(SCRATCH, Unequal, i32::from(version.ethertype.to_be()), other);
    code.load(U8, SCRATCH, FRAME, version.protocol);
    code.jump_if(SCRATCH, Unequal, i32::from(UDP), other);
    if version == IPV4 {
        let (five_words, is_a_fragment) = (0x45, 0x3fff_u16);
        code.load(U8, SCRATCH, FRAME, ETHERNET);
        code.jump_if(SCRATCH, Unequal, five_words, other);
        code.load(U16, SCRATCH, FRAME, ETHERNET + 6);
        code.compute(And, SCRATCH, i32::from(is_a_fragment.to_be()));
        code.jump_if(SCRATCH, Unequal, 0, other);
    }
    code.load(U16, PORT, FRAME, version.udp + 2);
}

/// Jumps if the frame is for this `address`.
fn match_destination(code: &mut Assembler, address: &IpAddr, target: Label) {
    let (version, differs) = (Version::of(*address), code.label());
    let octets = match address {
        IpAddr::V4(ip) => &ip.octets()[..],
        IpAddr::V6(ip) => &ip.octets()[..],
    };
    for (&word, offset) in octets.as_chunks().0.iter().zip((version.destination..).step_by(4)) {
        code.load(U32, SCRATCH, FRAME, offset);
        let (test, label) = if offset + 4 == version.udp { (Equal, target) } else { (Unequal, differs) };
        code.jump_if(SCRATCH, test, i32::from_ne_bytes(word), label);
    }
    code.place(differs);
}
