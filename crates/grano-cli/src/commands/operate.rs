//! Commands for the care of a node's ledger.

use std::path::Path;

use grano::Ref;
use grano::raw::Contact;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use crate::admin::Admin;
use crate::config::{NodeConfig, format_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{Output, progress, short};
use crate::secrets::PrivateFile;

pub(super) async fn drain(admin: &Ref<Admin>, output: Output) -> Outcome {
    progress("Handing the tenants to a keeper", admin.drain()).await??;
    output.show(&json!({ "drained": true }), |_| {
        "A keeper now serves this node's tenants. `grano undrain` or a restart takes them back.".to_owned()
    })
}

pub(super) async fn undrain(admin: &Ref<Admin>, output: Output) -> Outcome {
    progress("Taking the tenants back", admin.undrain()).await??;
    output.show(&json!({ "drained": false }), |_| "The node serves its tenants.".to_owned())
}

pub(super) async fn replace_keeper(
    admin: &Ref<Admin>,
    old: String,
    new: &Contact,
    output: Output,
) -> Outcome {
    let old =
        progress("Copying the ledger to the new keeper", admin.replace_keeper(old, format_contact(new)))
            .await??;
    let new = new.key.to_string();
    output.show(&json!({ "old": old, "new": new }), |_| {
        format!(
            "{} now keeps the ledger in place of {}. The configuration file says so too.",
            short(&new),
            short(&old)
        )
    })
}

pub(super) async fn force(admin: &Ref<Admin>, home: Option<String>, output: Output) -> Outcome {
    progress("Forcing the ledger", admin.force_ledger(home)).await??;
    output.show(&json!({ "forced": true }), |_| {
        "This member goes on. If another is up but still `starting`, force this ledger on that node too.\n\
         Then look for closed grants with `grano ticket list`, and replace the lost members."
            .to_owned()
    })
}

pub(super) async fn backup(admin: &Ref<Admin>, path: &Path, output: Output) -> Outcome {
    let mut file = PrivateFile::stage_new(path)?;
    let backup = progress("Taking the backup", admin.backup()).await??;
    let size = backup.size().await?;
    let style =
        ProgressStyle::with_template("Copying {wide_bar} {bytes}/{total_bytes}").expect("a valid template");
    let bar = ProgressBar::new(size).with_style(style).with_finish(ProgressFinish::AndClear);
    while bar.position() < size {
        let part = backup.next().await?;
        if part.is_empty() {
            return Err(Failure::new(Exit::Io, "the backup ended early, so nothing was written"));
        }
        file.append(&part)?;
        bar.inc(part.len() as u64);
    }
    drop(bar);
    file.create(&[])?;
    let path = path.display().to_string();
    output.show(&json!({ "file": path, "bytes": size }), |_| {
        format!(
            "Wrote {size} bytes to {path}. It holds the tenants' keys and data, but not the node's key file."
        )
    })
}

pub(super) async fn restore(config: &NodeConfig, file: &Path, output: Output) -> Outcome {
    let (backup, data_dir) = (file.to_owned(), config.data_dir.clone());
    let restoring = tokio::task::spawn_blocking(move || grano::restore_backup(&backup, &data_dir));
    progress("Restoring", restoring).await.map_err(|error| Failure::new(Exit::Failed, error))??;
    let data_dir = config.data_dir.display().to_string();
    output.show(&json!({ "data_dir": data_dir }), |_| {
        let next = if config.keepers.is_empty() {
            "A ticket may have been revoked since, so every grant is closed until `grano ticket reopen`."
        } else {
            "The node will catch up from its keepers before it serves."
        };
        format!("Restored into {data_dir}. {next}")
    })
}
