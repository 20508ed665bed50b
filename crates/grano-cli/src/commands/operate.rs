//! Commands for the care of a node's ledger.

use std::path::Path;
use std::time::Duration;

use grano::{BackupFile, Contact, Peer, Ref, Reply};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use crate::admin::{Admin, AdminCapability, Answer, Backup};
use crate::config::{Hint, NodeConfig, format_contact};
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{Output, progress, short};
use crate::secrets;

/// How long a node that has stopped gets to start again.
const RESTART: Duration = Duration::from_secs(60);

pub(super) async fn drain(admin: &Ref<Admin>, output: Output) -> Outcome {
    progress("Handing the tenants to a keeper", admin.drain()).await??;
    output.show(&json!({ "drained": true }), |_| {
        "Other nodes now serve the tenants that were here. `grano undrain` or a restart ends the drain."
            .to_owned()
    })
}

pub(super) async fn undrain(admin: &Ref<Admin>, output: Output) -> Outcome {
    progress("Taking the tenants back", admin.undrain()).await??;
    output.show(&json!({ "drained": false }), |_| "The node serves its tenants.".to_owned())
}

pub(super) async fn readdress(
    admin: &Ref<Admin>,
    admin_file: &Path,
    advertise: &[Hint],
    listen: Option<String>,
    output: Output,
) -> Outcome {
    let (former, mut capability) = (AdminCapability::read(admin_file)?, AdminCapability::read(admin_file)?);
    capability.node.hints = advertise.iter().map(Hint::to_string).collect();
    let listen = admin.readdress(capability.node.hints.clone(), listen).await??;
    let id = format_contact(&capability.node);
    progress("Handing the tenants to a keeper", admin.broken()).await;
    // A new client has no link, so it shows that the address works.
    let arrives =
        super::as_client(&[], async |client| restarted(&capability, client).await?.undrain().await?);
    let goes_back = super::as_client(&[], async |client| {
        restarted(&former, client).await?;
        std::future::pending().await
    });
    let is_back = async {
        tokio::select! {
            outcome = arrives => outcome,
            outcome = goes_back => outcome,
        }
    };
    progress("Starting at the new address", tokio::time::timeout(RESTART, is_back)).await.map_err(
        |_| {
            let message =
                format!("from here the node does not serve as {id}. See its log, or `grano readdress` again");
            Failure::new(Exit::Failed, message)
        },
    )??;
    output.show(&json!({ "id": id, "listen": listen }), |_| {
        format!("Serving as {id}. Tickets follow, and no other node needs a change. Copy the admin file again if you use it elsewhere.")
    })
}

/// Waits for the node to answer, and fails if it has given its new address up.
async fn restarted(capability: &AdminCapability, client: &Peer) -> Outcome<Ref<Admin>> {
    loop {
        if let Ok(admin) = capability.open(client).await
            && let Ok(Ok(failure)) = admin.readdress_failure().await
        {
            let Some(why) = failure else { return Ok(admin) };
            return Err(Failure::new(Exit::Failed, format!("the node has gone back to its address: {why}")));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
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
    output.show(&json!({ "old": old, "new": new }), |_| match &old {
        Some(old) => format!(
            "{} now keeps the ledger in place of {}. The configuration file says so too.",
            short(&new),
            short(old)
        ),
        None => format!(
            "{} keeps the ledger already, and the old key is no keeper's. Nothing was changed.",
            short(&new)
        ),
    })
}

pub(super) async fn force(admin: &Ref<Admin>, home: Option<String>, output: Output) -> Outcome {
    progress("Forcing the ledger", admin.force_ledger(home)).await??;
    output.show(&json!({ "forced": true }), |_| {
        "This member goes on. If another is up but still `starting`, force this ledger on that node too.\n\
         If `grano status` then says that it waits for other nodes, start those or force it again.\n\
         Then look for closed grants with `grano ticket list`, and bring back or replace the lost members."
            .to_owned()
    })
}

pub(super) async fn backup(
    begin: impl FnOnce() -> Reply<Answer<Ref<Backup>>>,
    path: &Path,
    output: Output,
) -> Outcome {
    let unwritable = |error| Failure::new(Exit::Io, error);
    secrets::check_absent(path)?;
    let mut file = BackupFile::create(path).map_err(unwritable)?;
    let backup = progress("Starting the backup", begin()).await??;
    let style = ProgressStyle::with_template("Copying: {bytes} ({elapsed})").expect("a valid template");
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    loop {
        let part = backup.next().await?;
        if part.is_empty() {
            break;
        }
        file.append(&part).map_err(unwritable)?;
        bar.inc(part.len() as u64);
    }
    let size = bar.position();
    drop(bar);
    secrets::check_absent(path)?;
    file.finish().map_err(unwritable)?;
    let path = path.display().to_string();
    output.show(&json!({ "file": path, "bytes": size }), |_| {
        format!("Wrote {size} bytes to {path}. It holds tenants' keys and data, but not the node's key file.")
    })
}

pub(super) async fn restore(
    config: &NodeConfig,
    file: &Path,
    purpose: grano::Purpose,
    output: Output,
) -> Outcome {
    let (backup, data_dir) = (file.to_owned(), config.data_dir.clone());
    // The key may be put back later.
    let own = secrets::read_key(&config.key_file).ok().map(|key| key.public());
    let restoring =
        tokio::task::spawn_blocking(move || match grano::internals::owner_of(&backup)?.zip(own) {
            Some((owner, own)) if owner != own => Err(Failure::new(
                Exit::BadInput,
                format_args!(
                    "{} is a backup of node {owner}, and this is node {own}; nothing was restored",
                    backup.display()
                ),
            )),
            _ => Ok(grano::restore_backup(&backup, &data_dir, purpose)?),
        });
    progress("Restoring", restoring).await.map_err(|error| Failure::new(Exit::Failed, error))??;
    let data_dir = config.data_dir.display().to_string();
    output.show(&json!({ "data_dir": data_dir }), |_| {
        let next = if purpose == grano::Purpose::Drill {
            "It is a drill, so the node will dial nobody, and must have no keepers, fleet or relays.\n\
             If the backup is of a node with keepers, it serves only after `grano keeper force --accept-loss`."
        } else if config.keepers.is_empty() {
            "A ticket may have been revoked since, so every grant is closed until `grano ticket reopen`.\n\
             If the backup is of a node with keepers, this one leaves them alone, and serves only after \
             `grano keeper force --accept-loss`."
        } else {
            "The node will catch up from its keepers before it serves."
        };
        format!("Restored into {data_dir}. {next}")
    })
}

pub(super) fn go_on_empty(config: &NodeConfig, output: Output) -> Outcome {
    let (data_dir, witness) = (config.data_dir.display().to_string(), config.witness());
    if !config.has_lost_its_data()? {
        return Err(Failure::new(
            Exit::Failed,
            format_args!("{data_dir} has not been lost; nothing was changed"),
        ));
    }
    std::fs::remove_file(&witness).map_err(Failure::io("remove", &witness))?;
    output
        .show(&json!({ "data_dir": data_dir }), |_| format!("The node will start with an empty {data_dir}."))
}
