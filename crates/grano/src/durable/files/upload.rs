//! Writing a file. Its row commits before any chunk, so whatever a crash leaves is found, unused, and deleted.

use std::sync::Arc;

use bytes::Bytes;
use grano_ledger::{BULK, Batch};
use grano_vat::Result;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::quota::{Charge, cost};
use super::{CHUNK, Handle, SavedFile};
use crate::Stream;
use crate::durable::disk::Margin;
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::{records, task_error};

pub(super) async fn run(tenant: Arc<Tenant>, mut bytes: Stream<Bytes>) -> Result<SavedFile> {
    let (services, group) = (tenant.services(), || tenant.group.clone());
    services.check_may_save()?;
    let term = tenant.serving().await?;
    let mut charge = Charge::none(&tenant, &term).await?;
    charge.add(cost(0))?;
    let handle = Handle::new(&term, tenant.space, rand::random());
    let (mut chunk, mut number, mut writes) = (Vec::new(), 0, JoinSet::new());
    while let Some(mut piece) = bytes.next().await? {
        charge.add(piece.len() as u64)?;
        while chunk.len() + piece.len() > CHUNK {
            chunk.extend_from_slice(&piece.split_to(CHUNK - chunk.len()));
            if number == 0 {
                charge = services.finish(write_row(group(), handle.clone(), 0, Batch::new(), charge)).await?;
            }
            let (is_admitted, admitted) = tokio::sync::oneshot::channel();
            let writing =
                write_chunk(group(), handle.clone(), batch_of(&handle, number, &chunk), is_admitted);
            writes.spawn_on(writing, &services.runtime);
            services.patiently(async { Ok(admitted.await.ok()) }).await?;
            while let Some(outcome) = writes.try_join_next() {
                outcome.map_err(task_error)??;
            }
            chunk.clear();
            number += 1;
        }
        chunk.extend_from_slice(&piece);
    }
    services.patiently(async { writes.join_all().await.into_iter().collect::<Result<()>>() }).await?;
    let size = number * CHUNK as u64 + chunk.len() as u64;
    services
        .finish(write_row(group(), handle.clone(), size, batch_of(&handle, number, &chunk), charge))
        .await?;
    Ok(SavedFile { handle, size })
}

fn batch_of(file: &Handle, number: u64, chunk: &[u8]) -> Batch {
    let mut batch = Batch::new();
    batch.put(&file.chunk_key(number), &[chunk, &BULK].concat());
    batch
}

/// The tenant's turn comes first, so that one whose writes are held takes none of the room that all uploads share.
async fn write_chunk(
    group: Arc<Group>,
    file: Arc<Handle>,
    batch: Batch,
    is_admitted: tokio::sync::oneshot::Sender<()>,
) -> Result<()> {
    let place = file.term.admission(file.space).admit(&batch).await;
    let _turn = file.term.uploads.admit().await;
    let (_room, began) =
        (file.term.room.reserve(&group, batch.size() as u64, Margin::SecondCopy).await?, Instant::now());
    drop(is_admitted);
    file.term.write_in(file.space, place, batch)?.await?;
    file.term.uploads.note_commit(began.elapsed());
    Ok(())
}

async fn write_row(
    group: Arc<Group>,
    file: Arc<Handle>,
    size: u64,
    mut batch: Batch,
    mut charge: Charge,
) -> Result<Charge> {
    batch.put(&file.space.file(&file.pin.id), &records::to_bytes(&size));
    let place = file.term.admission(file.space).admit(&batch).await;
    let _room = file.term.room.reserve(&group, batch.size() as u64, Margin::SecondCopy).await?;
    let commit = file.term.write_in(file.space, place, batch)?;
    charge.note_row(size);
    commit.await.map(|()| charge)
}
