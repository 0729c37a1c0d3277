//! AF_XDP: frames pass between a network device and the lanes through shared rings, and skip the kernel's IP stack.
//!
//! ```text
//!  device's queue ─▶ program ─┬─ UDP for a lane's port ─▶ that lane's ring for this queue ─▶ input
//!                             └─ all else ─▶ the kernel
//!  output ─┬─ the next hop is known ─▶ the lane's sending ring ─▶ device
//!          └─ all else ─▶ the lane's socket
//! ```
//!
//! A device picks a frame's queue by a hash, but its port says which lane it is for. So every lane has a ring on every
//! queue. Only copy mode is used, in which frames leave only during a system call, so [`crate::expiry`] can stop them.
//! See `journal/decisions/speed/af-xdp.md`.

mod bpf;
mod clock;
mod input;
mod output;
mod program;
mod queue;
mod ring;
mod watcher;

use std::io;

pub(crate) use self::input::Input;
use self::{output::Output, program::Program, queue::Queue, watcher::Watcher};
use crate::host::device::Device;
use crate::{Socket, checked};

/// One lane's share of a device.
pub(crate) struct Lane {
    pub input: Input,
    pub output: Output,
}

/// Why AF_XDP could not be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use AF_XDP on {device}: {step}: {cause}")]
pub struct DeviceError {
    device: String,
    step: Step,
    cause: io::Error,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Step {
    #[error("finding the device")]
    Finding,
    #[error("opening its queues")]
    Opening,
    #[error("loading the XDP program")]
    Loading,
    #[error("attaching the XDP program")]
    Attaching,
    #[error("reading the routes")]
    Routing,
}

impl DeviceError {
    /// What the operator can do about it.
    pub fn remedy(&self) -> &'static str {
        match (self.step, self.cause.raw_os_error().unwrap_or(0)) {
            (_, libc::EPERM | libc::EACCES) => {
                "give the relay CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW and CAP_IPC_LOCK"
            }
            (_, libc::ENOBUFS | libc::ENOMEM) => {
                "give the relay CAP_IPC_LOCK, and about 100 MB for each lane"
            }
            (_, libc::EBUSY | libc::EEXIST) => "stop the other program that uses XDP on this device",
            (Step::Finding, _) => "name an Ethernet device that `ip link` lists",
            (Step::Attaching, _) => {
                "use a driver that has native XDP, and an MTU and a number of queues that it allows"
            }
            _ => "use Linux 5.9 or later, with AF_XDP allowed",
        }
    }
}

/// Sets up the device with this `name` for the lanes that listen at `sockets`.
pub(crate) fn open(name: &str, sockets: &[Socket], spares: &[Socket]) -> Result<Vec<Lane>, DeviceError> {
    let failed = |step| move |cause| DeviceError { device: name.into(), step, cause };
    let address = |socket: &Socket| socket.local_addr().expect("the socket is bound");
    let (listen, lanes) = (address(&sockets[0]), sockets.len());
    let device = Device::find(name).map_err(failed(Step::Finding))?;
    let mut program = Program::new(&device, listen.port(), lanes).map_err(failed(Step::Loading))?;

    let (mut inputs, mut queues): (Vec<_>, _) =
        (sockets.iter().map(|_| Input::new(&device)).collect(), Vec::new());
    for number in 0..device.receive_queues {
        let (queue, rings) = Queue::open(&device, number, lanes).map_err(failed(Step::Opening))?;
        for (lane, ring) in rings.into_iter().enumerate() {
            program.direct(number, lane, &ring.socket).map_err(failed(Step::Loading))?;
            inputs[lane].add(queue.clone(), ring);
        }
        queues.push(queue);
    }
    let attached = device.addresses(listen.ip()).and_then(|addresses| program.attach(addresses));
    attached.map_err(failed(Step::Attaching))?;
    let watcher = Watcher::start(device.clone(), listen.ip(), program).map_err(failed(Step::Routing))?;

    let lane = |(lane, (input, socket))| {
        let ports = [socket].into_iter().chain(spares).map(|it| address(it).port()).collect();
        let output = Output::open(queues[device.sending_queue(lane)].clone(), watcher.clone(), ports);
        Ok(Lane { input, output: output.map_err(failed(Step::Opening))? })
    };
    let all = inputs.into_iter().zip(sockets).enumerate().map(lane).collect::<Result<_, _>>()?;
    tracing::info!(device = name, queues = queues.len(), "using AF_XDP");
    Ok(all)
}
