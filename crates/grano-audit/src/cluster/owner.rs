//! Which process a socket belongs to. All nodes share one address, so that is how a relay tells them apart.

use std::collections::HashSet;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use procfs::process::{FDInfo, FDTarget, Process};

pub struct Owner {
    /// An index into the process ids, or their number for the auditor itself.
    pub node: usize,
    pid: i32,
    file: FDInfo,
}

impl Owner {
    pub fn of_stream(address: SocketAddr, pids: &[u32]) -> Result<Self> {
        let sockets = procfs::net::tcp()?.into_iter().filter(|socket| socket.local_address == address);
        Self::among(&sockets.map(|socket| socket.inode).collect(), pids)
    }

    pub fn of_datagram(address: SocketAddr, pids: &[u32]) -> Result<Self> {
        let sockets = procfs::net::udp()?.into_iter().chain(procfs::net::udp6().unwrap_or_default());
        let sockets = sockets.filter(|socket| socket.local_address.port() == address.port());
        Self::among(&sockets.map(|socket| socket.inode).collect(), pids)
    }

    fn among(inodes: &HashSet<u64>, pids: &[u32]) -> Result<Self> {
        let search = |(node, &pid): (usize, &u32)| {
            let mut files = Process::new(pid as i32).ok()?.fd().ok()?.flatten();
            let file =
                files.find(|it| matches!(it.target, FDTarget::Socket(inode) if inodes.contains(&inode)))?;
            Some(Self { node, pid: pid as i32, file })
        };
        pids.iter().chain([&std::process::id()]).enumerate().find_map(search).context("the sender has gone")
    }

    /// Once it has not, the port may be some other program's.
    pub fn has_socket(&self) -> bool {
        let file = Process::new(self.pid).and_then(|process| process.fd_from_fd(self.file.fd));
        file.is_ok_and(|file| file.target == self.file.target)
    }
}
