//! Tells systemd when the node is ready, and why it is not.

use std::ffi::OsStr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::time::Duration;

use super::Monitor;

/// It never says that the node is stopping: that may be for a restart in this process, which systemd would then kill.
pub(crate) async fn report(monitor: Arc<Monitor>) {
    let Some(socket) = std::env::var_os("NOTIFY_SOCKET") else { return };
    let (mut told, mut has_warned) = (None, false);
    loop {
        let trouble = monitor.trouble();
        let state = trouble
            .as_ref()
            .map_or("READY=1\nSTATUS=ready\n".into(), |why| format!("STATUS={}\n", why.replace('\n', " ")));
        if told.as_ref() != Some(&state) {
            match notify(&socket, &state) {
                Ok(()) => (told, has_warned) = (Some(state), false),
                Err(_) if std::mem::replace(&mut has_warned, true) => {}
                Err(error) => tracing::warn!(%error, "cannot tell systemd how the node is"),
            }
        }
        tokio::time::sleep(Duration::from_millis(if trouble.is_some() { 100 } else { 1000 })).await;
    }
}

/// As in sd_notify(3). The crate of that name cannot reach an abstract socket.
fn notify(socket: &OsStr, state: &str) -> std::io::Result<()> {
    let abstract_name = socket.as_bytes().strip_prefix(b"@");
    let address =
        abstract_name.map_or_else(|| SocketAddr::from_pathname(socket), SocketAddr::from_abstract_name)?;
    let sender = UnixDatagram::unbound()?;
    sender.set_nonblocking(true)?;
    sender.send_to_addr(state.as_bytes(), &address).map(drop)
}
