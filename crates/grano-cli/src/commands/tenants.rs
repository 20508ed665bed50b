//! Commands for tenants, and their objects and tickets.

use std::io::Read;
use std::path::Path;

use grano::{GrantId, Ref, Reply};
use grano_ocapn::{Locator, SturdyRef};
use serde_json::json;

use crate::admin::{Admin, Found, GrantRow, ObjectRow, PostRow, TenantRow, TreeRow};
use crate::args::{ObjectCommand, ObjectName, TenantCommand, TicketCommand};
use crate::failure::{Exit, Failure, Outcome};
use crate::output::{Output, progress, short, table};
use crate::secrets::PrivateFile;
use crate::shell::ticket;

/// Deeper levels of a tree are told apart by their numbers.
const MAX_INDENT: usize = 12;

/// Waits for an answer that needs the ledger.
pub(super) async fn answer<T>(reply: Reply<crate::admin::Answer<T>>) -> Outcome<T>
where
    T: grano::OwnedData + Send + 'static,
{
    progress("Waiting for the node's ledger", reply).await?
}

pub(super) async fn tenant(command: TenantCommand, admin: &Ref<Admin>, output: Output) -> Outcome {
    match command {
        TenantCommand::Add { name, fleet: true } => {
            let tenant = progress("Asking the fleet", admin.add_to_fleet(name)).await??;
            output.show(&tenant, |Found { name, key, address, .. }| {
                format!("Tenant {name} has the key {key}, and is served at {address}.")
            })
        }
        TenantCommand::Add { name, fleet: false } => {
            let tenant = answer(admin.add_tenant(name)).await?;
            output.show(&tenant, |tenant| format!("Tenant {} has the key {}.", tenant.name, tenant.key))
        }
        TenantCommand::List => output.show(&answer(admin.tenants()).await?, |tenants| {
            let row = |TenantRow { name, key, home }: &TenantRow| [name.clone(), key.clone(), short(home)];
            table(["NAME", "KEY", "HOME NODE"], tenants.iter().map(row))
        }),
        TenantCommand::Find { name } => super::survey::find(admin, name, output).await,
        TenantCommand::Import { list, out, fleet } => {
            import(admin, &list, out.as_deref(), fleet, output).await
        }
        TenantCommand::Backup { name, file } => {
            super::operate::backup(|| admin.back_up_tenant(name), &file, output).await
        }
        TenantCommand::Restore { file } => {
            let tenant = progress("Restoring the tenant", restore(admin, &file)).await?;
            output.show(&tenant, |TenantRow { name, .. }| {
                format!("Restored {name}. Its grants are closed until `grano ticket reopen`.")
            })
        }
        TenantCommand::Move { name, to } => {
            let home = progress("Moving the tenant", admin.move_tenant(&name, to)).await??;
            output.show(&json!({ "moved": name, "home": home }), |_| {
                format!("The home of {name} is now {}. Back that node up.", short(&home))
            })
        }
        TenantCommand::Force { name, .. } => {
            answer(admin.force_arrival(&name)).await?;
            output.show(&json!({ "forced": name }), |_| {
                format!("{name} is served here. Its grants are closed until `grano ticket reopen`.")
            })
        }
        TenantCommand::Remove { name, force, drop_posts, for_restore } => {
            let dropped = answer(admin.remove_tenant(&name, force, drop_posts, for_restore)).await?;
            output.show(&json!({ "removed": name, "dropped_posts": dropped }), |_| match dropped {
                0 => format!("Removed tenant {name}."),
                _ => format!("Removed tenant {name}. Posts dropped: {dropped}."),
            })
        }
        TenantCommand::Posts { name } => {
            let rows = answer(admin.posts(name)).await?;
            let row = |PostRow { state, kind, name, method, arguments, time, error }: &PostRow| {
                let [time, error] = [time, error].map(|it| it.as_deref().unwrap_or("-"));
                [state, time, kind, name, method, arguments, error].map(String::from)
            };
            let heading = ["STATE", "TIME", "KIND", "NAME", "METHOD", "ARGUMENTS", "ERROR"];
            output.show_pages(heading, row, async || Ok(rows.next().await?)).await
        }
    }
}

async fn import(admin: &Ref<Admin>, list: &Path, out: Option<&Path>, fleet: bool, output: Output) -> Outcome {
    let list =
        String::from_utf8(std::fs::read(list).map_err(Failure::io("read", list))?).map_err(|error| {
            let line =
                error.as_bytes()[..error.utf8_error().valid_up_to()].split(|byte| *byte == b'\n').count();
            Failure::new(
                Exit::BadInput,
                format!("nothing was added, because of line {line}: save the list as UTF-8"),
            )
        })?;
    let file = out.map(PrivateFile::stage_new).transpose()?;
    let (tickets, place) = match fleet {
        true => (
            progress("Asking the fleet", admin.import_to_fleet(list, file.is_some())).await??,
            "in the fleet",
        ),
        false => (answer(admin.import_tenants(list, file.is_some())).await?, "here"),
    };
    let lines = String::from_iter(tickets.iter().map(|(line, ticket)| format!("{line}\t{ticket}\n")));
    file.map_or(Ok(()), |file| file.create(lines.as_bytes()))?;
    output.show(&json!({ "tickets": tickets.len() }), |_| {
        format!("Every tenant in the list is {place}. Tickets minted: {}.", tickets.len())
    })
}

async fn restore(admin: &Ref<Admin>, path: &Path) -> Outcome<TenantRow> {
    let file = std::fs::File::open(path).map_err(Failure::io("read", path))?;
    let restore = admin.restore_tenant().await??;
    loop {
        let mut part = Vec::new();
        if (&file).take(1 << 20).read_to_end(&mut part).map_err(Failure::io("read", path))? == 0 {
            return restore.finish().await?;
        }
        restore.append(grano::Bytes::from(part)).await??;
    }
}

pub(super) async fn object(command: ObjectCommand, admin: &Ref<Admin>, output: Output) -> Outcome {
    let done = |verb, object: &ObjectName| {
        output.show(object, |ObjectName { tenant, kind, name }| format!("{verb} {kind} {name} of {tenant}."))
    };
    match command {
        ObjectCommand::Create(object) => {
            answer(admin.create_object(&object)).await?;
            done("Created", &object)
        }
        ObjectCommand::Delete(object) => {
            answer(admin.delete_object(&object)).await?;
            done("Deleted", &object)
        }
        ObjectCommand::List { tenant } => {
            let rows = answer(admin.objects(tenant)).await?;
            let row = |ObjectRow { kind, name }: &ObjectRow| [kind.clone(), name.clone()];
            output.show_pages(["KIND", "NAME"], row, async || Ok(rows.next().await?)).await
        }
    }
}

pub(super) async fn ticket(command: TicketCommand, admin: &Ref<Admin>, output: Output) -> Outcome {
    match command {
        TicketCommand::Mint { object, options, out, ocapn } => {
            let locator = if ocapn { Some(ocapn_locator(admin).await?) } else { None };
            let minting = async || answer(admin.mint(object, options)).await;
            hand_out(minting, out.as_deref(), locator, output).await
        }
        TicketCommand::Login { tenant, account, expires_in, out } => {
            let account = grant_id(&account).await?;
            let minting = async || answer(admin.log_in(tenant, account, expires_in)).await;
            hand_out(minting, out.as_deref(), None, output).await
        }
        TicketCommand::List { tenant, kind, name } => {
            let object = kind.zip(name).map(|(kind, name)| ObjectName { tenant: tenant.clone(), kind, name });
            let mut after = None;
            let next = async || {
                let page = match &object {
                    Some(object) => answer(admin.grants_of(object, after)).await?,
                    None => answer(admin.grants(&tenant, after)).await?,
                };
                after = page.last().map(|grant| grant.id.parse()).transpose()?;
                Ok(page)
            };
            let row = |grant: &GrantRow| {
                let (GrantRow { id, name, state, first_contact, label, .. }, (roles, expires)) =
                    (grant, grant.limits());
                let membrane = if *first_contact { "no" } else { "yes" };
                [id, &grant.opens(), name, expires, state, membrane, &roles, label].map(String::from)
            };
            output
                .show_pages(
                    ["GRANT", "KIND", "NAME", "EXPIRES", "STATE", "MEMBRANE", "ROLE", "LABEL"],
                    row,
                    next,
                )
                .await
        }
        TicketCommand::Tree { tenant, grant } => {
            let root =
                futures_util::future::OptionFuture::from(grant.as_deref().map(grant_id)).await.transpose()?;
            let rows = answer(admin.grant_tree(tenant, root)).await?;
            let row = |TreeRow { depth, tenant, grant }: &TreeRow| {
                let id = "  ".repeat(MAX_INDENT.min(*depth)) + &grant.id;
                let (roles, expires) = grant.limits();
                [&depth.to_string(), &id, tenant, &grant.opens(), &grant.name, &roles, expires, &grant.label]
                    .map(String::from)
            };
            let heading = ["DEPTH", "GRANT", "TENANT", "KIND", "NAME", "ROLE", "EXPIRES", "LABEL"];
            output.show_pages(heading, row, async || Ok(rows.next().await?)).await
        }
        TicketCommand::Revoke { tenant, grant } => {
            let id = grant_id(&grant).await?;
            answer(admin.revoke(tenant, id)).await?;
            output.show(&json!({ "revoked": id.to_string() }), |_| {
                format!("Revoked {id}. Nothing more gets through it.")
            })
        }
        TicketCommand::Reopen { tenant, grants, all } => {
            let grants =
                futures_util::future::try_join_all(grants.iter().map(|grant| grant_id(grant))).await?;
            let count = match tenant {
                Some(tenant) if !all => answer(admin.reopen(tenant, grants)).await?,
                tenant => answer(admin.reopen_all(tenant)).await?,
            };
            output.show(&json!({ "reopened": count }), |_| format!("Grants reopened: {count}."))
        }
    }
}

/// A grant is named by its id, or by its ticket in any form.
async fn grant_id(argument: &str) -> Outcome<GrantId> {
    match argument.parse() {
        Ok(id) => Ok(id),
        Err(_) => Ok(ticket::read(argument).await?.grant_id()),
    }
}

async fn ocapn_locator(admin: &Ref<Admin>) -> Outcome<Locator> {
    answer(admin.ocapn_locator()).await?.parse().map_err(|error| Failure::new(Exit::Failed, error))
}

/// Mints only once there is a place for the ticket.
async fn hand_out(
    mint: impl AsyncFnOnce() -> Outcome<grano::Ticket>,
    out: Option<&Path>,
    ocapn: Option<Locator>,
    output: Output,
) -> Outcome {
    let file = out.map(PrivateFile::stage_new).transpose()?;
    let ticket = mint().await?;
    let grant = ticket.grant_id().to_string();
    let ticket = match ocapn {
        Some(peer) => SturdyRef::of_ticket(peer, &ticket).to_string(),
        None => ticket.to_string(),
    };
    let Some((file, path)) = file.zip(out) else {
        return output.show(&json!({ "grant": grant, "ticket": ticket }), |_| ticket.clone());
    };
    file.create(format!("{ticket}\n").as_bytes())?;
    let path = path.display().to_string();
    output.show(&json!({ "grant": grant, "file": path }), |_| {
        format!("Wrote the ticket of grant {grant} to {path}.")
    })
}
