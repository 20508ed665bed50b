//! Tells systemd when the node is ready, and why it is not.

use std::sync::Arc;
use std::time::Duration;

use sd_notify::NotifyState;

use super::Monitor;

/// It never says that the node is stopping: that may be for a restart in this process, which systemd would then kill.
pub(crate) async fn report(monitor: Arc<Monitor>) {
    if std::env::var_os("NOTIFY_SOCKET").is_none() {
        return;
    }
    let mut told = None;
    loop {
        let trouble = monitor.trouble();
        if told.as_ref() != Some(&trouble) {
            let status = trouble.clone();
            // A full socket blocks.
            let telling = tokio::task::spawn_blocking(move || match &status {
                Some(why) => sd_notify::notify(&[NotifyState::Status(why)]),
                None => sd_notify::notify(&[NotifyState::Ready, NotifyState::Status("ready")]),
            });
            if let Ok(Err(error)) = telling.await {
                tracing::warn!(%error, "cannot tell systemd how the node is");
            }
        }
        tokio::time::sleep(Duration::from_millis(if trouble.is_some() { 100 } else { 1000 })).await;
        told = Some(trouble);
    }
}
