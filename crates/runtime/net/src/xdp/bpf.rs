//! The `bpf` system call, and an assembler for the few instructions (RFC 9669) that the XDP program needs.
//!
//! Compiling BPF from C or Rust would need clang or a nightly toolchain.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use super::checked;

// From `linux/bpf.h` and `linux/if_link.h`.
const MAP_CREATE: i32 = 0;
const MAP_UPDATE_ELEM: i32 = 2;
const PROG_LOAD: i32 = 5;
const LINK_CREATE: i32 = 28;
const LINK_UPDATE: i32 = 29;
const MAP_TYPE_XSKMAP: u32 = 17;
const PROG_TYPE_XDP: u32 = 6;
const ATTACH_TYPE_XDP: u32 = 37;
const XDP_FLAGS_DRV_MODE: u32 = 4;
const PSEUDO_MAP_FD: u8 = 1;

/// R0 holds results, R1 to R5 a call's arguments, and R6 to R9 outlast a call.
#[derive(Clone, Copy)]
pub struct Register(pub u8);

/// The second operand of an instruction.
#[derive(Clone, Copy)]
pub enum Operand {
    Register(Register),
    Constant(i32),
}

impl From<Register> for Operand {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

impl From<i32> for Operand {
    fn from(value: i32) -> Self {
        Self::Constant(value)
    }
}

/// Arithmetic on 64 bits.
#[derive(Clone, Copy)]
pub enum Operation {
    Add = 0x07,
    Subtract = 0x17,
    Multiply = 0x27,
    And = 0x57,
    ShiftRight = 0x77,
    Move = 0xb7,
}

/// The condition of a jump.
#[derive(Clone, Copy)]
pub enum Test {
    /// Unsigned, of 64 bits.
    Above = 0x25,
    /// Of the low 32 bits.
    Equal = 0x16,
    /// Of the low 32 bits.
    Unequal = 0x56,
}

/// The size of a load or a store.
#[derive(Clone, Copy)]
pub enum Width {
    U8 = 0x10,
    U16 = 0x08,
    U32 = 0x00,
}

/// The target of a jump.
#[derive(Clone, Copy)]
pub struct Label(usize);

#[repr(C)]
struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    constant: i32,
}

#[derive(Default)]
pub struct Assembler {
    code: Vec<Instruction>,
    /// The place of each label.
    labels: Vec<usize>,
    /// The place of each jump, and its target.
    jumps: Vec<(usize, Label)>,
}

impl Assembler {
    pub fn label(&mut self) -> Label {
        self.labels.push(0);
        Label(self.labels.len() - 1)
    }

    /// Makes `label` mean the next instruction.
    pub fn place(&mut self, label: Label) {
        self.labels[label.0] = self.code.len();
    }

    pub fn compute(&mut self, operation: Operation, target: Register, operand: impl Into<Operand>) {
        self.with_operand(operation as u8, target, operand.into());
    }

    /// Converts the low 16 bits from the network's byte order to the host's.
    pub fn swap_from_network(&mut self, register: Register) {
        self.emit(0xdc, register.0, 0, 0, 16);
    }

    pub fn load(&mut self, width: Width, target: Register, base: Register, offset: usize) {
        self.emit(0x61 | width as u8, target.0, base.0, offset as i16, 0);
    }

    pub fn store(&mut self, width: Width, base: Register, offset: usize, value: Register) {
        self.emit(0x63 | width as u8, base.0, value.0, offset as i16, 0);
    }

    pub fn load_map(&mut self, target: Register, map: &OwnedFd) {
        self.emit(0x18, target.0, PSEUDO_MAP_FD, 0, map.as_raw_fd());
        self.emit(0, 0, 0, 0, 0);
    }

    pub fn jump_if(&mut self, left: Register, test: Test, right: impl Into<Operand>, target: Label) {
        self.jumps.push((self.code.len(), target));
        self.with_operand(test as u8, left, right.into());
    }

    pub fn jump(&mut self, target: Label) {
        self.jumps.push((self.code.len(), target));
        self.emit(0x05, 0, 0, 0, 0);
    }

    /// Calls one of the kernel's helper functions.
    pub fn call(&mut self, helper: i32) {
        self.emit(0x85, 0, 0, 0, helper);
    }

    pub fn exit(&mut self) {
        self.emit(0x95, 0, 0, 0, 0);
    }

    fn with_operand(&mut self, opcode: u8, target: Register, operand: Operand) {
        match operand {
            Operand::Register(source) => self.emit(opcode | 0x08, target.0, source.0, 0, 0),
            Operand::Constant(value) => self.emit(opcode, target.0, 0, 0, value),
        }
    }

    fn emit(&mut self, opcode: u8, target: u8, source: u8, offset: i16, constant: i32) {
        let registers =
            if cfg!(target_endian = "little") { source << 4 | target } else { target << 4 | source };
        self.code.push(Instruction { opcode, registers, offset, constant });
    }

    /// Has the kernel verify the code, and keep it as an XDP program.
    pub fn finish(mut self) -> io::Result<OwnedFd> {
        for (place, target) in self.jumps {
            let distance = self.labels[target.0] as isize - place as isize - 1;
            self.code[place].offset =
                distance.try_into().map_err(|_| io::Error::other("the program is too long"))?;
        }
        #[repr(C)]
        struct Load(u32, u32, u64, u64);
        create(
            PROG_LOAD,
            Load(PROG_TYPE_XDP, self.code.len() as u32, self.code.as_ptr() as u64, c"MIT".as_ptr() as u64),
        )
    }
}

/// Makes an array of AF_XDP sockets.
pub fn socket_map(entries: usize) -> io::Result<OwnedFd> {
    let (key_bytes, value_bytes) = (4, 4);
    create(MAP_CREATE, [MAP_TYPE_XSKMAP, key_bytes, value_bytes, entries as u32])
}

pub fn insert_socket(map: &OwnedFd, key: u32, socket: &impl AsRawFd) -> io::Result<()> {
    let value = socket.as_raw_fd();
    call(MAP_UPDATE_ELEM, Update(number(map), 0, &raw const key as u64, &raw const value as u64)).map(drop)
}

#[repr(C)]
struct Update(u32, u32, u64, u64);

/// Attaches a program to a device's driver. It stays until the link is closed, so it can't outlive the process.
///
/// Generic XDP is not tried. It runs after GRO, which may have joined several datagrams into one frame.
pub fn attach(program: &OwnedFd, device: u32) -> io::Result<OwnedFd> {
    create(LINK_CREATE, [number(program), device, ATTACH_TYPE_XDP, XDP_FLAGS_DRV_MODE])
}

/// Replaces the program of a link, in one step.
pub fn replace(link: &OwnedFd, program: &OwnedFd) -> io::Result<()> {
    call(LINK_UPDATE, [number(link), number(program)]).map(drop)
}

fn number(file: &OwnedFd) -> u32 {
    file.as_raw_fd() as u32
}

fn create<T>(command: i32, attributes: T) -> io::Result<OwnedFd> {
    // SAFETY: these commands return a new file descriptor.
    call(command, attributes).map(|file| unsafe { OwnedFd::from_raw_fd(file as i32) })
}

/// `attributes` are the first fields of the command's `bpf_attr`. The kernel takes the rest for zeros.
fn call<T>(command: i32, attributes: T) -> io::Result<libc::c_long> {
    // SAFETY: with these commands the kernel only reads: the attributes, and what they point at.
    checked(unsafe { libc::syscall(libc::SYS_bpf, command, &raw const attributes, size_of::<T>()) })
}
