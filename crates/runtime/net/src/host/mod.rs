//! What the kernel says of this host's devices, routes and neighbours.

pub mod device;
pub mod netlink;
pub mod routes;
