//! Network namespaces, and the veth devices between them.

use std::fs::{self, File};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use nix::unistd::Pid;

/// Requests of `SIOCETHTOOL`, from `linux/ethtool.h`.
const SET_TSO: u32 = 0x1f;
const SET_GRO: u32 = 0x2c;

/// A network namespace. It has no name, so it goes when its last user does.
pub struct Namespace(File);

/// How a device's receive work is batched, as a network card's interrupt moderation batches it.
#[derive(Clone, Copy)]
pub struct Moderation {
    /// The time between two polls.
    pub interval: Duration,
    /// How many polls may find nothing before the device waits for a packet again.
    pub empty_polls: u32,
}

impl Namespace {
    /// Makes one, with loopback up.
    pub fn new() -> Result<Self> {
        let namespace = on_a_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context("making a network namespace needs root")?;
            Ok(Self(File::open("/proc/thread-self/ns/net")?))
        })?;
        namespace.shell("ip link set lo up")?;
        Ok(namespace)
    }

    /// Does `work` inside. The sockets, threads and processes that it makes stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_a_new_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// Runs a shell script inside, with the namespace's own devices in `/sys`.
    pub fn shell(&self, script: &str) -> Result<()> {
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", &format!("mount -t sysfs sysfs /sys\n{script}")]);
        let output = self.enter(|| Ok(command.output()?))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "setting up a network namespace: {}", said.trim());
        Ok(())
    }

    /// A path by which `ip` can find it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Makes a veth `device` receive as a network card does: in batches, with a kernel thread for each queue
    /// (threaded NAPI). Otherwise the sender's thread would do the receiver's work. Returns the threads.
    pub fn receive_on_threads(&self, device: &str, moderation: Moderation) -> Result<Vec<Pid>> {
        // A veth uses NAPI only if it has GRO and its peer lacks TSO.
        self.enter(|| set_feature(device, SET_GRO, true).and(set_feature(device, SET_TSO, false)))?;
        self.shell(&format!(
            "cd /sys/class/net/{device}
             echo 1 >threaded; echo {} >gro_flush_timeout; echo {} >napi_defer_hard_irqs",
            moderation.interval.as_nanos(),
            moderation.empty_polls,
        ))?;
        let threads = threads_named("/proc", &format!("napi/{device}-"))?;
        ensure!(!threads.is_empty(), "the kernel's threads can't be seen from inside a container");
        Ok(threads)
    }
}

/// The threads that are listed in a `folder` of `/proc` and whose names have this `prefix`, the oldest first.
pub fn threads_named(folder: &str, prefix: &str) -> Result<Vec<Pid>> {
    let ids = fs::read_dir(folder)?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let is_named =
        |id: &i32| fs::read_to_string(format!("{folder}/{id}/comm")).is_ok_and(|it| it.starts_with(prefix));
    Ok(ids.filter(is_named).map(Pid::from_raw).collect())
}

/// Does `work` on a thread of its own, so that it may change the thread's namespace or cores.
pub fn on_a_new_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    std::thread::scope(|scope| scope.spawn(work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn set_feature(device: &str, request: u32, is_on: bool) -> Result<()> {
    let mut value = [request, is_on.into()];
    let data = libc::__c_anonymous_ifr_ifru { ifru_data: value.as_mut_ptr().cast() };
    let mut ask = libc::ifreq { ifr_name: [0; _], ifr_ifru: data };
    ask.ifr_name.iter_mut().zip(device.bytes()).for_each(|(to, byte)| *to = byte as _);
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    // SAFETY: the request points at `value`, which is laid out as the kernel's `ethtool_value`.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut ask) };
    nix::errno::Errno::result(result).map(drop).with_context(|| format!("setting a feature of {device}"))
}
